#include "protocol/membership/learner.h"

namespace cidrel {
namespace {

constexpr Duration kPendingRequestInterval = 2ms;
constexpr Duration kBusyRequestInterval = 10ms;
constexpr Duration kMaxLearnerLag = 1s;

}  // namespace

void Learner::handle_reply(ReplicaIndex source, const LearnerReply& reply) {
  const MonotonicTime now = context_.now.monotonic;
  const MonotonicTime sent = reply.request.sent;
  Peer& peer = peers_[source];
  if (reply.request.boot_nonce != context_.boot_nonce || sent < peer.heartbeat.sent || sent > now)
    return;
  const LogLineage& lineage = reply.lineage;
  unrelated_logs_[source] = {};
  if (lineage.id != context_.get_log_id() ||
      get_epoch(reply.commit_view) != get_epoch(context_.get_view())) {
    peer.last_receive_time.reset();
    const LogId own_id = context_.metadata.get_lineage().get_stable_id();
    // A source with a damaged disk may report another ID, and must not take an empty learner away
    // from the log whose checkpoint it fetches.
    const bool may_leave_log = context_.log.get_last_index() == LogIndex{} &&
                               !context_.execution.get_summary().transferred_checkpoint &&
                               (reply.is_normal || peers_.select([&](const Peer& other) {
                                 return other.is_alive(now);
                               }) == 0);
    const bool is_successor =
        own_id == LogId{} || may_leave_log || lineage.id == own_id || lineage.replaces_log(own_id);
    if (!lineage.is_established && get_epoch(reply.commit_view) > 0) return;
    if (is_successor) {
      if (get_epoch(reply.commit_view) >= get_epoch(context_.get_view())) successor_log_ = reply;
    } else if (reply.is_normal && context_.log.get_last_index() != LogIndex{} &&
               !context_.metadata.get_lineage().replaces_log(lineage.id)) {
      unrelated_logs_[source] = {lineage.id, sent + kMaxLearnerLag};
    }
    return;
  }

  peer.last_receive_time = now;
  peer.has_answered = true;
  peer.round_trip.add_sample(std::min(now - sent, kMaxLearnerLag));
  Heartbeat& heartbeat = peer.heartbeat;
  heartbeat.sent = sent;
  heartbeat.state = ReplicaState::kNormal;
  heartbeat.view = heartbeat.last_normal_view = heartbeat.commit_view = reply.commit_view;
  heartbeat.is_lagging = reply.is_leading;  // It is asked for pages last.
  heartbeat.reachable_replicas = get_mask(context_.self);
  heartbeat.checkpoint_index = reply.checkpoint_index;
  // A voter fetches nothing again for its execution from a learner, which LogCompactor must know.
  heartbeat.execution.final_index = heartbeat.stored_index = reply.stored_index;
  heartbeat.commit_position = reply.commit_position;

  if (reply.stored_index > highest_stored_index_) {
    highest_stored_index_ = reply.stored_index;
    busy_until_ = now + kPeerTimeout;
  }
  if (reply.is_normal && (samples_.empty() || samples_.back().time < sent))
    samples_.push_back({sent, highest_stored_index_});
}

MonotonicTime Learner::tick(LogIndex final_index) {
  const MonotonicTime now = context_.now.monotonic;
  for (; !samples_.empty(); samples_.pop_front()) {
    if (samples_.front().stored_index <= final_index) {
      current_time_ = std::max(current_time_, std::optional(samples_.front().time));
    } else if (now - samples_.front().time < kMaxLearnerLag) {
      break;
    }
  }
  context_.outbox.multicast(peers_.get_all(), LearnerRequest{context_.boot_nonce, now});
  return now + (is_pending_voter_   ? kPendingRequestInterval
                : now < busy_until_ ? kBusyRequestInterval
                                    : kIdleHeartbeatInterval);
}

void Learner::reset_progress() {
  samples_.clear();
  current_time_.reset();
  highest_stored_index_ = {};
  unrelated_logs_ = {};
}

std::optional<LogId> Learner::find_unrelated_served_log() const {
  for (const UnrelatedLog& candidate : unrelated_logs_) {
    const auto source_count = std::ranges::count_if(unrelated_logs_, [&](const UnrelatedLog& log) {
      return log.id == candidate.id && context_.now.monotonic < log.expiry_time;
    });
    if (candidate.id != LogId{} && source_count >= context_.quorums.get_majority())
      return candidate.id;
  }
  return std::nullopt;
}

bool Learner::has_source() const {
  return peers_.select([&](const Peer& peer) {
    return peer.is_alive(context_.now.monotonic) &&
           peer.heartbeat.stored_index > context_.log.get_commit_point();
  }) != 0;
}

bool Learner::is_current() const { return current_time_ > context_.now.monotonic - kMaxLearnerLag; }

}  // namespace cidrel
