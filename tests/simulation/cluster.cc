#include "simulation/cluster.h"

#include <algorithm>
#include <ranges>

#include "check/checker.h"
#include "check/resp.h"
#include "history/object_store/object_store.h"
#include "protocol/membership/membership_relation.h"
#include "protocol/recovery/loss_acceptance.h"
#include "simulation/feed_checker.h"
#include "simulation/message_text.h"

namespace cidrel::simulation {
namespace {

Result<Bytes> read_stored_entries(History& history, Position start) {
  Bytes entries;
  for (Position next = start + 1; next <= history.get_last_position();) {
    CIDREL_ASSIGN_OR_RETURN(const HistoryPage page, history.read({.from = next}));
    if (page.entry_count == 0) return make_error("position {} is absent", next);
    entries += page.entries;
    next = next + page.entry_count;
  }
  return entries;
}

}  // namespace

Cluster::Cluster(World& world, const ClusterOptions& options) : world_(world), options_(options) {
  network_.set_conditions(options.network);
  environment_.membership = make_founders(options.replica_count);
  environment_.highest_versions = options.versions;
  environment_.checks_execution_version = options.checks_execution_version;
  if (options.versions.execution < kLedgerExecutionVersion) upgrade_time_ = kNever;
  for (ReplicaIndex index = 0; index < options.replica_count + options.spare_replica_count;
       ++index) {
    const std::shared_ptr<ObjectStore> archive_store =
        options.has_archive ? archive_stores_.emplace_back(std::make_shared<MountableStore>(
                                  archive_disk_, get_host_name(index)))
                            : nullptr;
    ReplicaHost& host = replicas_.emplace_back(environment_, index, options.replica_count,
                                               options.replica, archive_store);
    host.set_supported_versions(options.versions);
    host.add_poll_observer([this, &host] {
      update_upgrade_time();
      if (has_unrelated_log(host)) return;
      if (const ReplicaNode* node = host.get_node();
          node && node->get_replica().get_log().get_last_index() > LogIndex{}) {
        served_log_ids_.insert(node->get_replica().get_log_id());
        environment_.abandoned_hosts &= ~host.get_host_mask();
      }
      invariants_->check_replica(host);
    });
    hosts_.push_back(&host);
  }
  for (uint32_t index = 0; index < options.proxy_count; ++index) {
    hosts_.push_back(&proxies_.emplace_back(environment_, index, options.replica_count,
                                            options.proxy, options.replica.protocol));
  }
  network_.add_observer([this](HostIndex source, HostMask, const Message& message) {
    if (source < kMaxReplicas && !has_unrelated_log(replicas_[source])) {
      invariants_->check_message(replicas_[source], message);
    }
  });
}

void Cluster::set_membership(const Membership& membership) {
  environment_.membership = membership;
  if (membership.versions.execution < kLedgerExecutionVersion) upgrade_time_ = kNever;
}

void Cluster::update_upgrade_time() {
  if (upgrade_time_ != kNever) return;
  const auto is_upgraded = [this](const Host* host) {
    return (host->get_index() < kMaxReplicas && !is_member(*host)) ||
           (host->is_running() &&
            host->get_membership().versions.execution >= kLedgerExecutionVersion);
  };
  if (std::ranges::all_of(hosts_, is_upgraded)) upgrade_time_ = world_.get_time();
}

ReplicaHost* Cluster::find_leader() {
  ReplicaHost* leader = nullptr;
  for (ReplicaHost& replica : replicas_) {
    const ReplicaStatus status = replica.get_status();
    if (status.state == ReplicaState::kNormal && status.is_leader &&
        (!leader || status.view > leader->get_status().view)) {
      leader = &replica;
    }
  }
  return leader;
}

uint64_t Cluster::count_fast_commits() const {
  uint64_t count = 0;
  for (const ProxyHost& proxy : proxies_) count += proxy.get_status().fast_commits;
  return count;
}

std::string Cluster::describe_nodes() const {
  std::string text;
  for (const ReplicaHost& replica : replicas_) {
    text += fmt::format("\n  {}: {}", replica.get_name(), describe_status(replica.get_status()));
  }
  for (const ProxyHost& proxy : proxies_) {
    const ProxyStatus status = proxy.get_status();
    text += fmt::format("\n  {}: fast={} slow={} {}", proxy.get_name(), status.fast_commits,
                        status.slow_commits, status.reason);
  }
  return text;
}

std::shared_ptr<Connection> Cluster::open_connection(ProxyHost& proxy) {
  return proxy.open_connection(++connection_count_);
}

const Attempt& Cluster::send_command(ProxyHost& proxy, Connection& connection, Bytes command) {
  history_.push_back({.command = std::move(command)});
  proxy.send_attempt(connection, history_.back());
  return history_.back();
}

const Attempt& Cluster::send_command(ProxyHost& proxy, Bytes command) {
  const std::shared_ptr<Connection> connection = open_connection(proxy);
  connection->handle_finish = [&proxy, &closed = *connection](const Attempt&) {
    proxy.close_connection(closed);
  };
  return send_command(proxy, *connection, std::move(command));
}

void Cluster::exclude_attempts(size_t first_index, size_t end_index) {
  for (size_t index = first_index; index < end_index; ++index) history_[index].is_excluded = true;
}

bool Cluster::is_error_expected(const Attempt& attempt) const {
  if (attempt.reply.find("upgrade finalize") != Bytes::npos)
    return attempt.execution_version < kLedgerExecutionVersion && attempt.send_time < upgrade_time_;
  check::RespReader reader(attempt.command);
  reader.read_array_header();
  if (reader.read_bulk_string() != "LOG.READ") return false;
  const Position from{std::stoull(Bytes(reader.read_bulk_string()))};
  return from <= environment_.last_losable_position &&
         std::ranges::all_of(replicas_, [&](const ReplicaHost& replica) {
           if (!replica.get_node() || !is_member(replica) || has_unrelated_log(replica))
             return true;
           const auto page = replica.get_node()->get_history().read({.from = from, .max_count = 1});
           return !page || page->entry_count == 0;
         });
}

void Cluster::erase_replies_after(MonotonicTime time) {
  for (Attempt& attempt : history_) {
    if (attempt.receive_time > time) attempt.reply.clear();
  }
}

void Cluster::start_all() {
  for (Host* host : hosts_) host->start();
}

void Cluster::limit_link(HostMask sources, HostMask destinations, const LinkLimits& limits) {
  world_.trace("{} -> {} has {} Mbit/s and a queue of {} bytes", describe_hosts(sources),
               describe_hosts(destinations), limits.megabits_per_second, limits.queue_bytes);
  limited_links_.emplace_back(world_, network_, sources, destinations, limits);
}

void Cluster::remove_link_limits() {
  for (LimitedLink& link : limited_links_) link.set_limits({});
}

void Cluster::set_archive_mounted(HostMask replicas, bool is_mounted) {
  for (ReplicaIndex index = 0; index < archive_stores_.size(); ++index) {
    if ((replicas & get_mask(index)) == 0) continue;
    world_.trace("{} {} the archive", get_host_name(index), is_mounted ? "mounts" : "unmounts");
    archive_stores_[index]->is_mounted = is_mounted;
  }
}

void Cluster::heal() {
  world_.trace("all faults end");
  network_.remove_all_rules();
  network_.set_conditions({});
  for (ReplicaHost& replica : replicas_) replica.repair_hardware();
  for (ReplicaHost& replica : replicas_) replica.repair_configuration();
  for (ProxyHost& proxy : proxies_) proxy.repair_configuration();
  start_all();
}

bool Cluster::accept_loss(ReplicaMask unreachable) {
  const std::vector<MemberSlot> voters = get_membership().list_voter_slots();
  std::vector<std::optional<ReplicaStatus>> statuses;
  for (const MemberSlot voter : voters) {
    if (!replicas_[voter].get_node()) unreachable |= get_mask(voter);
    statuses.emplace_back();
    if (!contains_replica(unreachable, voter)) statuses.back() = replicas_[voter].get_status();
  }
  const Result<LossPlan> plan = plan_loss_acceptance(
      statuses, world_.get_random().draw_bits(), [&](ReplicaIndex replica, LogIndex index) {
        return replicas_[voters[replica]].get_node()->get_replica().get_log_hash(index);
      });
  if (!plan) {
    world_.trace("no loss is accepted: {}", plan.get_error().message);
    return false;
  }
  const bool has_lost_versions = std::ranges::all_of(voters, [&](MemberSlot voter) {
    return contains_replica(unreachable, voter) ||
           replicas_[voter].get_membership().versions.execution < kLedgerExecutionVersion;
  });
  if (has_lost_versions) upgrade_time_ = kNever;
  unrelated_log_ids_ = served_log_ids_;
  std::erase_if(unrelated_log_ids_, [&](LogId id) { return plan->lineage.replaces_log(id); });
  served_log_ids_.insert(plan->lineage.id);
  // The new log uses the view numbers of an unrelated one again.
  if (get_epoch(plan->view) <= std::exchange(environment_.epoch, get_epoch(plan->view))) {
    invariants_.emplace(world_);
  }
  const Membership membership = get_membership();
  return std::ranges::all_of(voters, [&](MemberSlot voter) {
    if (contains_replica(unreachable, voter)) return true;
    world_.run_for(world_.get_random().draw_log_uniform(10us, 5ms));
    // A member may have left a forced generation again, so the command sends it with the plan.
    if (is_provisional(membership) &&
        !replicas_[voter].get_membership().is_same_generation(membership))
      replicas_[voter].force_membership(membership, *plan);
    return replicas_[voter].accept_loss(*plan);
  });
}

void Cluster::abandon_served_logs() {
  unrelated_log_ids_ = served_log_ids_;
  environment_.abandoned_membership = environment_.membership;
  environment_.abandoned_hosts = kAllReplicas;
  invariants_.emplace(world_);
}

bool Cluster::has_unrelated_log(const ReplicaHost& replica) const {
  if ((forked_replicas_ & replica.get_host_mask()) != 0) return true;
  return replica.get_node() &&
         unrelated_log_ids_.contains(replica.get_node()->get_replica().get_log_id());
}

bool Cluster::require(std::string_view expectation, const std::function<bool()>& condition,
                      Duration timeout) {
  if (world_.wait_until(condition, timeout)) return true;
  if (world_.get_violation()) return false;
  for (const ReplicaHost& replica : replicas_) {
    for (const auto& [name, value] : replica.collect_metrics()) {
      if (value != 0) world_.trace("{} has the metric {}={}", replica.get_name(), name, value);
    }
  }
  world_.report_violation("timed out after {} ms waiting for {}{}", timeout / 1ms, expectation,
                          describe_nodes());
  return false;
}

bool Cluster::is_converged() {
  const ReplicaHost* leader = find_leader();
  if (!leader) return false;
  const ReplicaStatus expected = leader->get_status();
  const auto has_converged = [&](const ReplicaHost& replica) {
    const ReplicaStatus status = replica.get_status();
    if (!is_member(replica)) return true;
    const bool has_role =
        get_membership().find_voter_index(replica.get_name())
            ? status.state == ReplicaState::kNormal && status.view == expected.view
            : status.state == ReplicaState::kLearning && status.reason.empty() &&
                  replica.get_node()->get_replica().get_stored_log_id() == expected.lineage.id;
    if (!has_role) return false;
    return status.commit_point == expected.last_index &&
           status.executed_index == expected.last_index &&
           replica.get_node()->get_application().get_commit_position() ==
               leader->get_node()->get_application().get_commit_position() &&
           replica.get_membership().versions == leader->get_membership().versions &&
           replica.has_whole_history();
  };
  return std::ranges::all_of(replicas_, has_converged) &&
         std::ranges::all_of(proxies_, [&](const ProxyHost& proxy) {
           const auto status = proxy.get_status();
           return status.is_ready && status.log_id == format_log_id(expected.lineage.id);
         });
}

bool Cluster::wait_for_convergence() {
  return require("convergence", world_.limit_test_rate([this] { return is_converged(); }));
}

Bytes Cluster::read_log(Position start, bool includes_times) {
  Bytes entries;
  uint64_t entry_count = start.value;
  const MonotonicTime deadline = world_.get_time() + 20s;
  while (!world_.get_violation()) {
    const std::string from = std::to_string(entry_count + 1);
    const Attempt& attempt =
        send_command(world_.get_random().draw_element(proxies_),
                     includes_times ? check::encode_command({"LOG.READ", from, "10000", "WITHTIME"})
                                    : check::encode_command({"LOG.READ", from, "10000"}));
    if (!require("a reply to LOG.READ", [&] { return attempt.is_finished; })) break;
    const Bytes reply = attempt.reply;
    exclude_attempts(history_.size() - 1, history_.size());
    check::RespReader reader(reply);
    const int64_t count = reader.read_array_header();
    if (reader.is_ok() && count == 0) break;
    if (reader.is_ok()) {
      entries += reader.get_remainder();
      entry_count += count;
    } else if (check::get_error_code(reply) != "TIMEOUT" || world_.get_time() > deadline) {
      world_.report_violation("LOG.READ from position {} returned {}", entry_count + 1, reply);
    }
  }
  return entries;
}

Position Cluster::find_last_lost_position() {
  Position position = environment_.last_losable_position;
  while (position > Position{} && !find_leader()->get_node()->get_history().is_lost(position))
    position = position - 1;
  return position;
}

void Cluster::verify_history() {
  if (const auto& refusal = world_.get_log_refusal())
    return world_.report_violation("a proxy refused the log: {}", *refusal);
  const Position start = find_last_lost_position();
  const Bytes entries = read_log(start, /*includes_times=*/true);
  if (world_.get_violation()) return;
  check::HistoryChecker checker(
      {.start_position = start,
       .allows_other_clients = history_.size() > 1 && history_.front().is_excluded,
       .dedup_retention_commands = options_.replica.storage.dedup_retention.window_commands});
  for (const Attempt& attempt : history_) {
    if (attempt.is_excluded) continue;
    checker.add_attempt({attempt.connection, attempt.send_time, attempt.receive_time,
                         attempt.command, attempt.reply});
  }
  checker.seal(kNever);
  checker.add_log_entries(entries);
  const check::CheckReport report = checker.finish();
  if (report.violation_count > 0) world_.report_violation("history: {}", report.violations.front());
  if (const auto violation = check_feed_replies(history_, entries))
    world_.report_violation("feed: {}", *violation);
  if (wait_for_convergence()) compare_replicas(start);
}

void Cluster::compare_replicas(Position start) {
  auto members = replicas_ | std::views::filter(std::bind_front(&Cluster::is_member, this));
  const StateSummary expected =
      members.front().get_node()->get_application().get_committed_summary();
  for (const ReplicaHost& replica : members) {
    const StateSummary& summary = replica.get_node()->get_application().get_committed_summary();
    if (summary.table_hash != expected.table_hash ||
        summary.request_hash != expected.request_hash) {
      world_.report_violation("{} and r0 have different final states", replica.get_name());
    }
  }
  std::optional<Bytes> expected_entries;
  for (const ReplicaHost& replica : members) {
    // A read may be the first to find a flipped bit, which the replica must then repair.
    Result<Bytes> entries;
    for (int attempt_count = 0; attempt_count < 200 && replica.get_node(); ++attempt_count) {
      entries = read_stored_entries(replica.get_node()->get_history(), start);
      if (entries) break;
      world_.run_for(50ms);
    }
    if (!entries) {
      return world_.report_violation("{} cannot read its history: {}", replica.get_name(),
                                     entries.get_error().message);
    }
    // A delayed message of an abandoned batch can still add entries.
    if (!expected_entries) expected_entries = *entries;
    if (!entries->starts_with(*expected_entries) && !expected_entries->starts_with(*entries)) {
      world_.report_violation("{} and r0 store different entries", replica.get_name());
    }
  }
}

}  // namespace cidrel::simulation
