#include "protocol/commit/zone_relay.h"

#include <algorithm>
#include <ranges>

#include "base/assert.h"
#include "base/coverage.h"
#include "protocol/types/batch_group.h"

namespace cidrel {
namespace {

// A group costs a packet to and from each replica. A batch waits half the interval between two,
// which is 6% of the commit latency.
constexpr int kGroupsPerCommitLatency = 8;
constexpr Duration kMinGroupInterval = 30us;
constexpr Duration kMaxGroupInterval = 250us;
// The backlog of a stall should consist of few large groups.
constexpr Duration kIntervalPerPendingGroup = 4us;
constexpr Duration kMaxBacklogInterval = 1ms;
// The proxies resend the members that their clients still wait for.
constexpr Duration kGroupTimeout = 5s;
constexpr Duration kRelayBusyPeriod = 100ms;
// For proxies whose answer was lost. A later resend executes again.
constexpr uint64_t kAnsweredGroupCount = 256;

}  // namespace

ZoneRelay::ZoneRelay(ReplicaContext& context, ProxyTable& proxies, MessageSender& sender,
                     uint64_t incarnation)
    : context_(context),
      proxies_(proxies),
      log_id_(context.get_log_id()),
      start_time_(context.now.monotonic),
      multicaster_(context, sender),
      submitter_(context.quorums.get_replica_count(), incarnation, context.options, multicaster_,
                 *this, context.now) {}

bool ZoneRelay::is_usable() const {
  return (submitter_.reaches_leader_directly() && submitter_.has_quorum()) ||
         context_.now.monotonic <
             start_time_ + std::min(context_.options.leader_timeout, kPeerTimeout);
}

bool ZoneRelay::is_busy() const {
  return context_.now.monotonic < submitter_.get_load().last_submit_time + kRelayBusyPeriod;
}

bool ZoneRelay::is_full(const Group& group) {
  return group.bytes.size() >= kTargetGroupBytes || group.members.size() == kMaxGroupMembers;
}

void ZoneRelay::handle_submit(const Submit& submit) {
  const BatchId id{submit.header.incarnation, submit.sequence};
  if (!proxies_.advance_relayed_sequence(id) && answer_if_known(id)) return;
  if (unsubmitted_bytes_ + submitter_.get_load().pending_bytes >=
      context_.options.max_uncommitted_bytes) {
    ++context_.counters.refused_batches;
    return;
  }
  if (first_unsubmitted_sequence_ == get_end_sequence() || is_full(groups_.back())) {
    Group& group = groups_.emplace_back(Group{.open_time = context_.now.monotonic});
    group.members.reserve(kTypicalGroupMembers);
    group.bytes.reserve(kTargetGroupBytes / 4);
    group.bytes.push_back(kBatchGroupMarker);
    unsubmitted_bytes_ += group.bytes.size();
  }
  Group& group = groups_.back();
  group.members.push_back({id});
  const size_t previous_size = group.bytes.size();
  ByteWriter(group.bytes).write(submit.payload);
  unsubmitted_bytes_ += group.bytes.size() - previous_size;
  proxies_.record_buffered_batch(id);
  ++context_.counters.relayed_batches;
}

bool ZoneRelay::answer_if_known(BatchId id) {
  if (proxies_.is_buffered(id)) return true;
  for (const Group& group : groups_ | std::views::reverse) {
    if (group.state != Group::State::kCommitted) continue;
    const auto member = std::ranges::find(group.members, id, &Member::id);
    if (member == group.members.end()) continue;
    CIDREL_PROBE("protocol.relayed_result_resent");
    answer_member(group, *member);
    return true;
  }
  return false;
}

void ZoneRelay::answer_member(const Group& group, const Member& member) {
  BatchResult result = group.commit;
  result.sequence = member.id.sequence;
  result.results = member.results;
  proxies_.queue_batch_result(member.id.proxy_incarnation, result);
}

void ZoneRelay::handle_reply(ReplicaIndex source, Reply& reply) {
  if (reply.view != context_.get_view() || log_id_ != context_.get_log_id()) return;
  if (source == reply.replica && source < kMaxReplicas)
    multicaster_.record_delivery(source, reply.newest_sent);
  submitter_.handle_reply(context_.now, PeerId{source}, reply, log_id_);
}

void ZoneRelay::handle_commit(uint64_t sequence, ByteView results, CommitPath path) {
  CIDREL_PROBE("protocol.relayed_group_committed");
  Group& group = get_group(sequence);
  group.state = Group::State::kCommitted;
  group.bytes = results;
  result_bytes_ += results.size();
  const Submitter::CommittedEntry& entry = submitter_.get_last_commit();
  group.commit = {.index = entry.index, .log_hash = entry.log_hash, .commit_path = path};
  ByteReader reader(group.bytes);
  for (Member& member : group.members) {
    CIDREL_ASSERT(reader.read(member.results), "the results at index {} lack one of {} batches",
                  entry.index, group.members.size());
    answer_member(group, member);
  }
}

Duration ZoneRelay::get_group_interval(const SubmitLoad& load) const {
  const Duration interval =
      context_.options.fixed_relay_interval > 0ns
          ? context_.options.fixed_relay_interval
          : std::clamp(submitter_.get_commit_latency().get_low_quantile() / kGroupsPerCommitLatency,
                       kMinGroupInterval, kMaxGroupInterval);
  return std::max(interval,
                  std::min(static_cast<int64_t>(load.pending_count) * kIntervalPerPendingGroup,
                           kMaxBacklogInterval));
}

void ZoneRelay::submit_groups() {
  for (; first_unsubmitted_sequence_ < get_end_sequence(); ++first_unsubmitted_sequence_) {
    Group& group = get_group(first_unsubmitted_sequence_);
    const SubmitLoad load = submitter_.get_load();
    if (!load.has_leader ||
        !(is_full(group) || context_.is_due(load.last_submit_time + get_group_interval(load)))) {
      return;
    }
    const uint64_t sequence = submitter_.submit(context_.now, group.bytes);
    CIDREL_ASSERT(sequence == first_unsubmitted_sequence_, "group {} was submitted as {}",
                  first_unsubmitted_sequence_, sequence);
    ++context_.counters.relayed_groups;
    group.state = Group::State::kSubmitted;
    unsubmitted_bytes_ -= group.bytes.size();
    Bytes().swap(group.bytes);
  }
}

void ZoneRelay::poll() {
  proxies_.flush();  // Its replies refer to the groups' results.
  drop_old_groups();
  context_.wake_at(submitter_.poll(context_.now));
}

void ZoneRelay::drop_old_groups() {
  for (; first_pending_sequence_ < first_unsubmitted_sequence_; ++first_pending_sequence_) {
    const Group& group = get_group(first_pending_sequence_);
    if (group.state != Group::State::kSubmitted) continue;
    if (context_.now.monotonic < group.open_time + kGroupTimeout) break;
    abandon_group(first_pending_sequence_);
  }
  for (; first_sequence_ + kAnsweredGroupCount < first_pending_sequence_ ||
         (first_sequence_ < first_pending_sequence_ &&
          result_bytes_ > context_.options.max_uncommitted_bytes / 2);
       ++first_sequence_) {
    result_bytes_ -= groups_.front().bytes.size();
    groups_.pop_front();
  }
}

void ZoneRelay::abandon_group(uint64_t sequence) {
  Group& group = get_group(sequence);
  if (group.state == Group::State::kCommitted) return;
  group.state = Group::State::kAbandoned;
  submitter_.abandon(sequence);
  for (const Member& member : group.members) proxies_.forget_buffered_batch(member.id);
}

void ZoneRelay::abandon_groups() {
  proxies_.flush();
  for (uint64_t sequence = first_pending_sequence_; sequence < get_end_sequence(); ++sequence)
    abandon_group(sequence);
}

}  // namespace cidrel
