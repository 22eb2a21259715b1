#include "cli/history_verification.h"

#include <algorithm>
#include <future>
#include <thread>

#include "cli/cluster_status.h"
#include "cli/replica_survey.h"
#include "clock/software_clock.h"
#include "history/types/history_read.h"
#include "net/old_release.h"
#include "os/entropy.h"
#include "storage/transfer/transfer_messages.h"

namespace cidrel {
namespace {

constexpr Duration kVerificationCallTimeout = 15s;
constexpr Duration kVerificationReportInterval = 5s;
constexpr Duration kCheckpointTimeout = 60s;
constexpr Duration kCheckpointPollInterval = 20ms;

// The prefix of the request is that of LogRpcClient.
template <typename... Values>
Result<Bytes> call_voter(AdminClient& client, const NodeConfig& voter, LogId log_id,
                         std::string_view method, const Values&... values) {
  return client.get_rpc_client().call(voter.address, method, encode_values(log_id, values...),
                                      kVerificationCallTimeout);
}

// Returns the voter's shortage of disk space or memory as the end of a message, or "".
std::string fetch_shortage_suffix(AdminClient& client, const NodeConfig& voter) {
  const std::string shortage =
      fetch_node_statuses(client, {voter}).front().value("space_shortage", "");
  return shortage.empty() ? "" : "; " + shortage;
}

// Returns once a checkpoint and the history's segments cover the entries through `index`.
Status wait_for_checkpoint(AdminClient& client, const NodeConfig& voter, LogId log_id,
                           LogIndex index) {
  const uint64_t lease_id = generate_random_integer();
  const MonotonicTime deadline = read_monotonic_time() + kCheckpointTimeout;
  MonotonicTime report_time = read_monotonic_time() + kVerificationReportInterval;
  for (;; std::this_thread::sleep_for(kCheckpointPollInterval)) {
    const Result<Bytes> manifest =
        call_voter(client, voter, log_id, PinCheckpointRequest::kMethod, kTransferVersion,
                   PinCheckpointRequest{lease_id, index, /*requests_checkpoint=*/true});
    if (manifest) break;
    if (manifest.get_error().error_number != EAGAIN) return manifest.get_error();
    const MonotonicTime now = read_monotonic_time();
    if (now > deadline) {
      return make_error("it has written no checkpoint within {} s: {}{}", kCheckpointTimeout / 1s,
                        manifest.get_error().message, fetch_shortage_suffix(client, voter));
    }
    if (now >= report_time) {
      report_time = now + kVerificationReportInterval;
      fmt::print(stderr, "waiting for {}: it has yet to write a checkpoint{}\n", voter.name,
                 fetch_shortage_suffix(client, voter));
    }
  }
  // Otherwise the lease expires.
  std::ignore = call_voter(client, voter, log_id, ReleaseCheckpointRequest::kMethod,
                           kTransferVersion, ReleaseCheckpointRequest{lease_id});
  return {};
}

Status verify_voter_history(AdminClient& client, const NodeConfig& voter) {
  const nlohmann::json fields = fetch_node_statuses(client, {voter}).front();
  CIDREL_ASSIGN_OR_RETURN(const auto status, parse_reachable_status(fields));
  if (!status) return make_error("{}", get_node_reason(fields));
  const LogId log_id = status->lineage.id;
  // Only a start reads the write-ahead log after the checkpoint, so that part must become obsolete.
  const LogIndex applied_index{fields.value("applied_index", uint64_t{0})};
  Status checkpoint_status;
  if (status->commit_position != Position())
    checkpoint_status = wait_for_checkpoint(client, voter, log_id, applied_index);
  MonotonicTime report_time = read_monotonic_time() + kVerificationReportInterval;
  for (PositionRange range{{1}, status->commit_position}; range.get_count() > 0;) {
    CIDREL_ASSIGN_OR_RETURN(const Bytes reply,
                            call_voter(client, voter, log_id, kHistoryVerifyMethod, range));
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
  return checkpoint_status;
}

// Lets read_history_from_replica() call one member, whatever its index.
class MemberRpcClient final : public PeerRpcClient {
 public:
  MemberRpcClient(AdminClient& client, const NodeConfig& member, LogId log_id)
      : client_(client), member_(member), log_id_(log_id) {}

  Result<Bytes> call(ReplicaIndex /*replica*/, std::string_view method, ByteView request) override {
    return client_.get_rpc_client().call(member_.address, method,
                                         encode_values(log_id_).append(request), kStatusTimeout);
  }
  Result<HistoryPage> read_entry(Position position, bool is_archive_allowed) {
    return read_history_from_replica(
        *this, 0, {.from = position, .max_count = 1, .is_archive_allowed = is_archive_allowed});
  }
  // Returns `log.retention_bytes`, or UINT64_MAX without a limit. A trimmed page may have a peer's.
  Result<uint64_t> fetch_retention_limit() {
    CIDREL_ASSIGN_OR_RETURN(const HistoryPage page, read_entry(kMaxPosition, false));
    return page.retention_bytes > 0 ? page.retention_bytes : UINT64_MAX;
  }

 private:
  AdminClient& client_;
  const NodeConfig& member_;
  const LogId log_id_;
};

}  // namespace

bool is_history_kept_by_voter(AdminClient& client, const NodeConfig& member,
                              const std::vector<NodeConfig>& voters) {
  return std::ranges::any_of(voters, [&](const NodeConfig& voter) {
    const nlohmann::json fields = fetch_node_statuses(client, {voter}).front();
    const auto status = parse_reachable_status(fields);
    if (!status || !*status || !is_node_ready(fields) || fields.contains("history_gap") ||
        fields.contains("unverified_archive")) {
      return false;
    }
    MemberRpcClient member_client(client, member, (*status)->lineage.id);
    MemberRpcClient voter_client(client, voter, (*status)->lineage.id);
    const Result<uint64_t> member_limit = member_client.fetch_retention_limit();
    const Result<uint64_t> voter_limit = voter_client.fetch_retention_limit();
    if (!member_limit || !voter_limit || *voter_limit < *member_limit) return false;
    // A member that fails the read may have the next position.
    const Result<HistoryPage> start = member_client.read_entry({1}, /*is_archive_allowed=*/false);
    const Result<HistoryPage> page =
        voter_client.read_entry(start && start->is_trimmed ? start->oldest_position : Position{1},
                                /*is_archive_allowed=*/true);
    return page && !page->is_trimmed;
  });
}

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
