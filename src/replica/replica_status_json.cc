#include "replica/replica_status_json.h"

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

namespace cidrel {
namespace {

// Indexed by ReplicaState.
constexpr std::array<std::string_view, 6> kStateNames{"normal",     "view_change", "restarting",
                                                      "recovering", "diverged",    "learning"};

// The first state of a name is the one that it is parsed as.
using DiskStateName = std::pair<DiskState, std::string_view>;
constexpr std::array<DiskStateName, 8> kDiskStateNames{{{DiskState::kIncomplete, "incomplete"},
                                                        {DiskState::kConfirmed, "confirmed"},
                                                        {DiskState::kUnregistered, "unconfirmed"},
                                                        {DiskState::kRegistered, "unconfirmed"},
                                                        {DiskState::kCopied, "copied"},
                                                        {DiskState::kResumedCopy, "copied"},
                                                        {DiskState::kNewlyFormatted, "new"},
                                                        {DiskState::kLearner, "learner"}}};

// Calls `visit_field` with the name of and a reference to each integer field.
template <typename StatusType, typename Visitor>
void visit_integer_fields(StatusType& status, const Visitor& visit_field) {
  visit_field("view", status.view.value);
  visit_field("last_normal_view", status.last_normal_view.value);
  visit_field("incarnation", status.incarnation);
  visit_field("last_index", status.last_index.value);
  visit_field("sync_point", status.sync_point.value);
  visit_field("commit_point", status.commit_point.value);
  visit_field("executed_index", status.executed_index.value);
  visit_field("held_index", status.held_index.value);
  visit_field("commit_position", status.commit_position.value);
  visit_field("lag_commands", status.lag_commands);
  visit_field("view_changes", status.view_change_count);
}

// Likewise. A status has these only during a gap.
template <typename StatusType, typename Visitor>
void visit_gap_fields(StatusType& status, const Visitor& visit_field) {
  visit_field("gap_view", status.gap_view.value);
  visit_field("gap_anchor_index", status.gap_anchor_index.value);
  visit_field("gap_last_index", status.gap_last_index.value);
}

}  // namespace

void add_lineage_fields(const LogLineage& lineage, nlohmann::json& output) {
  output["log_id"] = format_log_id(lineage.id);
  output["log_origin"] = format_log_id({lineage.origin_hash});
  output["is_log_established"] = lineage.is_established;
  output["is_log_renewed"] = lineage.is_renewed;
  if (lineage.renewal_point) {
    output["renewal_view"] = lineage.renewal_point->view.value;
    output["renewal_index"] = lineage.renewal_point->index.value;
    output["is_renewal_confirmed"] = lineage.renewal_point->is_confirmed;
  }
  for (const RenewalPoint& point : lineage.earlier_renewals) {
    output["earlier_renewals"].push_back(
        {{"view", point.view.value}, {"index", point.index.value}});
  }
  nlohmann::json& replaced_ids = output["replaced_log_ids"] = nlohmann::json::array();
  for (const LogId id : lineage.replaced_ids) replaced_ids.push_back(format_log_id(id));
}

LogLineage parse_lineage_fields(const nlohmann::json& input) {
  LogLineage lineage{.id = parse_log_id(input.at("log_id").get<std::string>()),
                     .origin_hash = parse_log_id(input.at("log_origin").get<std::string>()).value,
                     .is_established = input.at("is_log_established")};
  for (const nlohmann::json& id : input.at("replaced_log_ids")) {
    lineage.add_replaced_log(parse_log_id(id.get<std::string>()));
  }
  lineage.is_renewed = input.value("is_log_renewed", false);
  if (input.contains("renewal_view")) {
    lineage.renewal_point = RenewalPoint{.view = {input.at("renewal_view").get<uint64_t>()},
                                         .index = {input.at("renewal_index").get<uint64_t>()},
                                         .is_confirmed = input.at("is_renewal_confirmed")};
  }
  for (const nlohmann::json& point : input.value("earlier_renewals", nlohmann::json::array())) {
    lineage.earlier_renewals.push_back({.view = {point.at("view").get<uint64_t>()},
                                        .index = {point.at("index").get<uint64_t>()},
                                        .is_confirmed = true});
  }
  return lineage;
}

void add_replica_status_fields(const ReplicaStatus& status, nlohmann::json& output) {
  const std::string_view state_name = kStateNames.at(static_cast<size_t>(status.state));
  const bool is_participating =
      status.state == ReplicaState::kNormal || status.state == ReplicaState::kViewChange;
  const bool is_learner = status.disk_state == DiskState::kLearner;
  output["role"] = status.is_leader ? "leader" : is_learner ? "learner" : "follower";
  output["state"] = is_participating && status.is_recovery_durable ? state_name : "recovering";
  if (is_learner && status.reason.empty()) output["state"] = "normal";
  output["protocol_state"] = state_name;
  const auto* disk_state =
      std::ranges::find(kDiskStateNames, status.disk_state, &DiskStateName::first);
  CIDREL_ASSERT(disk_state != kDiskStateNames.end(), "disk state {} has no name",
                static_cast<int>(status.disk_state));
  output["disk_state"] = disk_state->second;
  output["awaits_disk_confirmation"] = status.awaits_disk_confirmation;
  add_lineage_fields(status.lineage, output);
  const auto write_field = [&](const char* name, uint64_t value) { output[name] = value; };
  visit_integer_fields(status, write_field);
  if (status.gap_last_index != LogIndex{}) visit_gap_fields(status, write_field);
  if (status.missing_archived_position != Position())
    output["missing_archived_position"] = status.missing_archived_position.value;
}

Result<ReplicaStatus> parse_replica_status(const nlohmann::json& input) {
  try {
    const std::string state_name = input.at("protocol_state");
    const auto* state = std::ranges::find(kStateNames, state_name);
    if (state == kStateNames.end()) return make_error("unknown protocol_state '{}'", state_name);
    // Releases up to 0.3.0 report no disk_state.
    const std::string disk_state_name = input.value("disk_state", "confirmed");
    const auto* disk_state =
        std::ranges::find(kDiskStateNames, disk_state_name, &DiskStateName::second);
    if (disk_state == kDiskStateNames.end())
      return make_error("unknown disk_state '{}'", disk_state_name);
    ReplicaStatus status{.state = static_cast<ReplicaState>(state - kStateNames.begin()),
                         .disk_state = disk_state->first,
                         .awaits_disk_confirmation = input.value("awaits_disk_confirmation", false),
                         .is_leader = input.at("role") == "leader",
                         .lineage = parse_lineage_fields(input),
                         .reason = input.at("reason")};
    visit_integer_fields(status,
                         [&](const char* name, uint64_t& value) { value = input.at(name); });
    visit_gap_fields(
        status, [&](const char* name, uint64_t& value) { value = input.value(name, uint64_t{0}); });
    status.missing_archived_position = {input.value("missing_archived_position", uint64_t{0})};
    // The field lists names, which only a configuration could resolve.
    if (!input.value("awaited_shutdown_peers", nlohmann::json::array()).empty())
      status.awaited_shutdown_peers = ~ReplicaMask{0};
    return status;
  } catch (const nlohmann::json::exception& exception) {
    return make_error("malformed replica status: {}", exception.what());
  }
}

nlohmann::json make_membership_request(const Membership& membership) {
  const Bytes encoded = encode_membership(membership);
  return {{"membership", std::vector<uint8_t>(encoded.begin(), encoded.end())}};
}

Result<Membership> parse_membership_request(const nlohmann::json& request) {
  const auto encoded = request.at("membership").get<std::vector<uint8_t>>();
  std::optional<Membership> membership = decode_membership(Bytes(encoded.begin(), encoded.end()));
  if (!membership) return make_error("the membership of {} bytes is invalid", encoded.size());
  return *std::move(membership);
}

}  // namespace cidrel
