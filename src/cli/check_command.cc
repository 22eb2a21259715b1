#include <csignal>

#include "bench/log_reader.h"
#include "check/history_file.h"
#include "cli/client_options.h"

namespace cidrel {
namespace {

struct CheckArguments {
  std::string history_path;
  std::string log_path;
  bool allows_other_clients = false;
  bench::ClientOptions client;
};

Result<check::CheckReport> check_recording(const CheckArguments& arguments) {
  const bool has_cluster =
      !arguments.client.config_path.empty() || !arguments.client.addresses.empty();
  if (has_cluster != arguments.log_path.empty()) {
    return make_error("expected either --log, or a cluster given by --config or --address");
  }
  CIDREL_ASSIGN_OR_RETURN(auto history, check::Recording::open_history(arguments.history_path));
  if (arguments.allows_other_clients) history.allow_other_clients();
  if (!has_cluster) {
    CIDREL_ASSIGN_OR_RETURN(const auto log, check::Recording::open_log(arguments.log_path));
    return history.check_history(log.get_log_source());
  }
  std::signal(SIGPIPE, SIG_IGN);
  CIDREL_ASSIGN_OR_RETURN(const auto endpoints, bench::resolve_endpoints(arguments.client));
  bench::LogReader reader(endpoints, history.get_options().start_position);
  return history.check_history([&reader] { return reader.read_entries(); });
}

Status run_check(const CheckArguments& arguments) {
  CIDREL_ASSIGN_OR_RETURN(const check::CheckReport report, check_recording(arguments));
  if (!report.completion_status) return check::convert_to_status(report);
  fmt::print("{} attempts against {} log entries: {} violations, {} unverified\n",
             report.attempt_count, report.log_entry_count, report.violation_count,
             report.unverified_count);
  return check::convert_to_status(report);
}

}  // namespace

void register_check_command(CliCommand& root, const CliContext&) {
  CliCommand command = root.add_subcommand("check", "Verify a recorded history against the log");
  auto arguments = std::make_shared<CheckArguments>();
  command.add_option("--history", &arguments->history_path, "From `bench --history`").require();
  command.add_option("--log", &arguments->log_path, "From `bench --save-log`");
  command.add_option("--allow-other-clients", &arguments->allows_other_clients,
                     "Accept log entries that the history did not send");
  add_client_options(command, arguments->client);
  command.set_action([arguments] { return run_check(*arguments); });
}

}  // namespace cidrel
