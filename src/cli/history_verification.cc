#include "cli/history_verification.h"

#include <future>

#include "cli/cluster_status.h"
#include "cli/replica_survey.h"
#include "clock/software_clock.h"
#include "history/types/history_read.h"
#include "net/old_release.h"

namespace cidrel {
namespace {

constexpr Duration kVerificationCallTimeout = 15s;
constexpr Duration kVerificationReportInterval = 5s;

Status verify_voter_history(AdminClient& client, const NodeConfig& voter) {
  const nlohmann::json fields = fetch_node_statuses(client, {voter}).front();
  CIDREL_ASSIGN_OR_RETURN(const auto status, parse_reachable_status(fields));
  if (!status) return make_error("{}", get_node_reason(fields));
  MonotonicTime report_time = read_monotonic_time() + kVerificationReportInterval;
  for (PositionRange range{{1}, status->commit_position}; range.get_count() > 0;) {
    // The prefix is that of LogRpcClient.
    CIDREL_ASSIGN_OR_RETURN(const Bytes reply,
                            client.get_rpc_client().call(voter.address, kHistoryVerifyMethod,
                                                         encode_values(status->lineage.id, range),
                                                         kVerificationCallTimeout));
    const std::optional<Position> next = decode_value<Position>(reply);
    if (!next || *next <= range.first)
      return make_error("malformed {} response", kHistoryVerifyMethod);
    range.first = *next;
    if (const MonotonicTime now = read_monotonic_time(); now >= report_time) {
      report_time = now + kVerificationReportInterval;
      fmt::print(stderr, "waiting for {}: it has yet to verify {} log entries\n", voter.name,
                 range.get_count());
    }
  }
  return {};
}

}  // namespace

Status verify_voter_histories(AdminClient& client, const std::vector<NodeConfig>& voters) {
  std::vector<std::pair<std::string, std::future<Status>>> verifications;
  verifications.reserve(voters.size());
  for (const NodeConfig& voter : voters) {
    verifications.emplace_back(voter.name, std::async(std::launch::async, verify_voter_history,
                                                      std::ref(client), std::cref(voter)));
  }
  bool has_finished_voter = false;
  for (auto& [name, verification] : verifications) {
    const Status status = verification.get();
    has_finished_voter |= status || indicates_missing_method(status.get_error());
    if (!status)
      fmt::print(stderr, "{}: its log was not verified: {}\n", name, status.get_error().message);
  }
  if (has_finished_voter) return {};
  return make_error("no voter has verified its log; repeat the command");
}

}  // namespace cidrel
