#include "cli/background_process.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <array>
#include <charconv>
#include <csignal>
#include <filesystem>
#include <sstream>

#include "os/text_file.h"

namespace cidrel {
namespace {

constexpr Duration kTeardownTimeout = 60s;

// Fields of /proc/<pid>/stat; see proc(5).
struct ProcessState {
  char state = '?';
  uint64_t flags = 0;
  uint64_t pending_signals = 0;

  bool is_ending() const {
    constexpr uint64_t kExitingOrSignaledFlags = 0x4 | 0x400;
    return (flags & kExitingOrSignaledFlags) != 0 || (pending_signals & (1 << (SIGKILL - 1))) != 0;
  }
};

ProcessState read_process_state(int pid) {
  ProcessState process;
  const Result<std::string> text = read_text_file(fmt::format("/proc/{}/stat", pid));
  if (!text) return process;
  std::istringstream fields(text->substr(text->rfind(')') + 1));
  std::string field;
  for (int number = 3; fields >> field; ++number) {
    if (number == 3) process.state = field.front();
    if (number == 9) process.flags = std::stoull(field);
    if (number == 31) process.pending_signals = std::stoull(field);
  }
  return process;
}

// Runs between fork() and exec(), so it makes only async-signal-safe calls. Returns on failure.
void execute_detached(char* const* argv, const char* pid_path, const char* log_path) {
  const int input = open("/dev/null", O_RDONLY);
  const int log = open(log_path, O_WRONLY | O_CREAT | O_APPEND, 0644);
  if (input < 0 || log < 0 || dup2(input, STDIN_FILENO) < 0 || dup2(log, STDOUT_FILENO) < 0 ||
      dup2(log, STDERR_FILENO) < 0 || close_range(3, ~0U, CLOSE_RANGE_CLOEXEC) != 0) {
    return;
  }
  const int pid_file = open(pid_path, O_WRONLY | O_CREAT, 0644);
  const struct flock lock = {.l_type = F_WRLCK};
  if (pid_file < 0 || fcntl(pid_file, F_SETLK, &lock) != 0 || ftruncate(pid_file, 0) != 0) return;
  std::array<char, 16> line{};
  char* end = std::to_chars(line.begin(), line.end() - 1, getpid()).ptr;
  *end++ = '\n';
  // The lock identifies the process, so a node may start on a disk too full for this line.
  std::ignore = write(pid_file, line.data(), end - line.data());
  sigset_t no_signals;
  sigemptyset(&no_signals);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  execv(argv[0], argv);
}

}  // namespace

Status BackgroundProcess::spawn(const std::vector<std::string>& arguments,
                                const std::string& pid_path, const std::string& log_path,
                                bool needs_own_session) {
  std::string executable = std::filesystem::read_symlink("/proc/self/exe");
  std::vector<char*> argv = {executable.data()};
  for (const std::string& argument : arguments) argv.push_back(const_cast<char*>(argument.c_str()));
  argv.push_back(nullptr);

  // The child writes its errno to this pipe; a successful exec closes it.
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return make_system_error(errno, "pipe2 failed");
  const Descriptor error_reader(pipe_ends[0]);
  Descriptor error_writer(pipe_ends[1]);

  const pid_t intermediate_pid = fork();
  if (intermediate_pid < 0) return make_system_error(errno, "fork failed");
  if (intermediate_pid == 0) {
    if (needs_own_session) {
      setsid();
    } else {
      setpgid(0, 0);
    }
    // The second fork orphans the process, so that a long-lived caller need not reap it.
    const pid_t pid = fork();
    if (pid == 0) execute_detached(argv.data(), pid_path.c_str(), log_path.c_str());
    if (pid <= 0) std::ignore = write(error_writer.get(), &errno, sizeof(errno));
    _exit(0);
  }
  error_writer = Descriptor();
  TEMP_FAILURE_RETRY(waitpid(intermediate_pid, nullptr, 0));
  int error_number = 0;
  if (TEMP_FAILURE_RETRY(read(error_reader.get(), &error_number, sizeof(error_number))) > 0) {
    return make_system_error(error_number, "cannot run {} with the PID file {} and the log {}",
                             executable, pid_path, log_path);
  }
  return {};
}

std::optional<BackgroundProcess> BackgroundProcess::find(const std::string& pid_path) {
  const Descriptor file(open(pid_path.c_str(), O_RDONLY | O_CLOEXEC));
  std::array<char, 16> line{};
  if (!file.is_open() || read(file.get(), line.data(), line.size()) < 0) return std::nullopt;
  struct flock lock = {.l_type = F_WRLCK};
  const bool is_locked = fcntl(file.get(), F_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;

  // An exiting process drops the lock before its sockets, so the recorded PID is examined too.
  int pid = lock.l_pid;
  if (!is_locked) std::from_chars(line.begin(), line.end(), pid);
  BackgroundProcess process(pid);
  if (!process.pid_descriptor_.is_open()) return std::nullopt;
  process.wait_for_exit(read_process_state(pid).is_ending() ? kTeardownTimeout : 0s);
  if (!is_locked || process.wait_for_exit(0s)) return std::nullopt;
  return process;
}

// glibc 2.36 declares its pidfd functions without C linkage.
BackgroundProcess::BackgroundProcess(int pid)
    : pid_(pid), pid_descriptor_(static_cast<int>(syscall(SYS_pidfd_open, pid, 0))) {}

bool BackgroundProcess::is_paused() const { return read_process_state(pid_).state == 'T'; }

void BackgroundProcess::send_signal(int signal_number) const {
  syscall(SYS_pidfd_send_signal, pid_descriptor_.get(), signal_number, nullptr, 0);
}

bool BackgroundProcess::wait_for_exit(Duration timeout) const {
  pollfd request = {.fd = pid_descriptor_.get(), .events = POLLIN};
  const int timeout_ms = static_cast<int>(std::max(timeout, Duration()) / 1ms);
  return TEMP_FAILURE_RETRY(poll(&request, 1, timeout_ms)) > 0;
}

}  // namespace cidrel
