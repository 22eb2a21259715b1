// For LD_PRELOAD: kills the process in place of one call that changes a file.
//
// A call is described as "THREAD FUNCTION PATH", with the source path for a rename. Each call that
// matches the extended regular expression KILL_PATTERN is appended to the file KILL_TRACE_PATH.
// Call number KILL_CALL_NUMBER of those, counted from 1, is not executed, nor is any later one.
// A pwrite at an offset below KILL_MIN_OFFSET never matches.

#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <regex.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <mutex>
#include <string>

namespace {

const char* get_required_variable(const char* name) {
  const char* value = std::getenv(name);
  if (value == nullptr) std::abort();
  return value;
}

class KillInjector {
 public:
  KillInjector() {
    const char* pattern = get_required_variable("KILL_PATTERN");
    if (trace_ < 0 || ::regcomp(&pattern_, pattern, REG_EXTENDED | REG_NOSUB) != 0) std::abort();
  }

  void handle_call(const std::string& description) {
    if (::regexec(&pattern_, description.c_str(), 0, nullptr, 0) != 0) return;
    const std::lock_guard lock(mutex_);
    ::dprintf(trace_, "%s\n", description.c_str());
    if (--remaining_call_count_ == 0) ::raise(SIGKILL);
  }

 private:
  regex_t pattern_{};
  std::mutex mutex_;
  int remaining_call_count_ = std::stoi(get_required_variable("KILL_CALL_NUMBER"));
  const int trace_ = ::open(get_required_variable("KILL_TRACE_PATH"),
                            O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
};

std::string get_path(const char* path) { return path; }

std::string get_path(int descriptor) {
  return std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor));
}

void report_call(const char* function_name, const std::string& path) {
  static KillInjector injector;
  std::array<char, 16> thread_name{};
  ::pthread_getname_np(::pthread_self(), thread_name.data(), thread_name.size());
  injector.handle_call(std::string(thread_name.data()) + " " + function_name + " " + path);
}

template <typename Function>
Function* find_original_function(const char* function_name) {
  return reinterpret_cast<Function*>(::dlsym(RTLD_NEXT, function_name));
}

template <typename Function>
auto intercept_call(const char* function_name, auto file, auto... arguments) {
  report_call(function_name, get_path(file));
  return find_original_function<Function>(function_name)(file, arguments...);
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): libc's names are reserved.
extern "C" {

ssize_t pwrite(int descriptor, const void* data, size_t size, off_t offset) {
  static const off_t min_offset = std::stoll(get_required_variable("KILL_MIN_OFFSET"));
  if (offset >= min_offset) report_call(__func__, get_path(descriptor));
  return find_original_function<ssize_t(int, const void*, size_t, off_t)>(__func__)(
      descriptor, data, size, offset);
}

int fsync(int descriptor) { return intercept_call<int(int)>(__func__, descriptor); }

int ftruncate(int descriptor, off_t size) noexcept {
  return intercept_call<int(int, off_t)>(__func__, descriptor, size);
}

int rename(const char* source, const char* target) noexcept {
  return intercept_call<int(const char*, const char*)>(__func__, source, target);
}

int remove(const char* path) noexcept { return intercept_call<int(const char*)>(__func__, path); }
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
