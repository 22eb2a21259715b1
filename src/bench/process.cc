#include "bench/process.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>

#include "net/core_reservation.h"

namespace cidrel::bench {
namespace {

std::atomic<bool> interrupted = false;

int wait_for_exit(pid_t pid) {
  int status = 0;
  while (::waitpid(pid, &status, 0) < 0 && errno == EINTR) {
  }
  return status;
}

}  // namespace

Result<std::unique_ptr<ChildProcess>> ChildProcess::start(const std::function<void()>& body) {
  const pid_t parent = ::getpid();
  const pid_t pid = ::fork();
  if (pid < 0) return make_system_error(errno, "cannot fork");
  if (pid > 0) return std::make_unique<ChildProcess>(pid);
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  std::signal(SIGINT, SIG_IGN);
  std::signal(SIGTERM, SIG_IGN);
  if (::getppid() == parent) body();
  ::_exit(0);
}

ChildProcess::~ChildProcess() {
  ::kill(pid_, SIGKILL);
  wait_for_exit(pid_);
}

Status run_program(const std::string& path, const std::vector<std::string>& arguments) {
  std::vector<char*> pointers(arguments.size() + 1);
  for (size_t index = 0; index < arguments.size(); ++index) {
    pointers[index] = const_cast<char*>(arguments[index].c_str());
  }
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, "/dev/null", O_WRONLY, 0);
  pid_t pid = 0;
  int error = 0;
  call_with_full_affinity([&] {
    error = ::posix_spawn(&pid, path.c_str(), &actions, nullptr, pointers.data(), environ);
  });
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) return make_system_error(error, "cannot run {}", path);
  if (wait_for_exit(pid) != 0) return make_error("`{}` failed", fmt::join(arguments, " "));
  return {};
}

Status run_subcommand(std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), "cidrel");
  return run_program("/proc/self/exe", arguments);
}

void install_signal_handlers() {
  std::signal(SIGPIPE, SIG_IGN);
  struct sigaction action{};
  action.sa_handler = [](int) { interrupted = true; };
  action.sa_flags = static_cast<int>(SA_RESETHAND) | SA_RESTART;
  ::sigaction(SIGINT, &action, nullptr);
  ::sigaction(SIGTERM, &action, nullptr);
}

bool is_interrupted() { return interrupted; }

}  // namespace cidrel::bench
