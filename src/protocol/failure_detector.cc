#include "protocol/failure_detector.h"

namespace cidrel {
namespace {

// With equal stalls in succession, a follower reports at least half of the leader's.
constexpr int kMinStallRatio = 3;
// A checkpoint or a new segment takes up to about this many flushes in sequence. A follower with
// slow flushes will stall for that long too, even if it has not done so yet.
constexpr int kMaxFlushesPerStall = 16;
// A replica starts a view change this much later for each better candidate.
constexpr Duration kCandidateStagger = 6ms;

}  // namespace

FailureDetector::FailureDetector(ReplicaContext& context)
    : context_(context), adaptive_timeout_(context.options.leader_timeout, context.now.monotonic) {
  reset_for_new_view();
}

void FailureDetector::reset_for_new_view() {
  view_start_time_ = last_leader_message_ = last_commit_time_ = context_.now.monotonic;
  if (get_waiting_duration() > context_.options.leader_timeout) replaced_leader_ = awaited_leader_;
  awaited_leader_.reset();
  majority_since_.reset();
  suspects_leader_ = false;
}

void FailureDetector::note_leader_message() {
  adaptive_timeout_.record_silence(context_.now.monotonic, get_waiting_duration());
  awaited_leader_.reset();
  last_leader_message_ = context_.now.monotonic;
}

void FailureDetector::note_waiting() {
  if (awaited_leader_) return;
  const ReplicaIndex leader = context_.get_leader();
  awaited_leader_ = {leader, context_.peers[leader].heartbeat.boot_nonce, context_.now.monotonic};
}

void FailureDetector::note_own_stall(Duration lateness) {
  adaptive_timeout_.record_delay(lateness);
  // The leader's messages may be waiting in the socket, so this time is not its silence.
  const MonotonicTime now = context_.now.monotonic;
  last_leader_message_ = std::min(last_leader_message_ + lateness, now);
  view_start_time_ = std::min(view_start_time_ + lateness, now);
  if (lateness > kPeerTimeout / 2) view_start_time_ = now;
  if (awaited_leader_) awaited_leader_->since = std::min(awaited_leader_->since + lateness, now);
}

Duration FailureDetector::get_waiting_duration() const {
  return awaited_leader_ ? context_.now.monotonic - awaited_leader_->since : 0ns;
}

// If the same process speaks again, it had not failed.
void FailureDetector::record_silence_of_replaced_leader() {
  if (!replaced_leader_) return;
  const Peer& peer = context_.peers[replaced_leader_->replica];
  if (!peer.last_receive_time || *peer.last_receive_time <= replaced_leader_->since) return;
  if (peer.heartbeat.boot_nonce == replaced_leader_->boot_nonce) {
    adaptive_timeout_.record_silence(context_.now.monotonic,
                                     *peer.last_receive_time - replaced_leader_->since);
  }
  replaced_leader_.reset();
}

Duration FailureDetector::get_timeout() const {
  return adaptive_timeout_.get_timeout() +
         2 * context_.peers[context_.get_leader()].round_trip.get_median();
}

bool FailureDetector::is_leader_overdue() const { return get_waiting_duration() >= 2ms; }

bool FailureDetector::is_leader_silent() const {
  return get_waiting_duration() >= kMaxAdaptedDelay;
}

ReplicaMask FailureDetector::get_connected_peers() const {
  return context_.peers.select([&](const Peer& peer) {
    return peer.is_alive(context_.now.monotonic) && peer.is_participating() &&
           peer.heartbeat.view == context_.get_view() &&
           contains_replica(peer.heartbeat.reachable_replicas, context_.self);
  });
}

ReplicaMask FailureDetector::get_suspecting_peers() const {
  return get_connected_peers() &
         context_.peers.select([](const Peer& peer) { return peer.heartbeat.suspects_leader; });
}

// The leader's majority may include a replica that answers but cannot append, while others are
// cut off from the leader. Those need the followers that still hear it for a view change.
bool FailureDetector::is_leader_unable_to_commit() {
  const LogIndex commit_point = context_.log.get_commit_point();
  if (std::exchange(last_commit_point_, commit_point) != commit_point ||
      commit_point == context_.log.get_sync_point()) {
    last_commit_time_ = context_.now.monotonic;
  }
  const ReplicaMask suspecting_peers = get_suspecting_peers();
  const ReplicaMask current_followers = get_connected_peers() & ~get_mask(context_.get_leader()) &
                                        context_.peers.select([](const Peer& peer) {
                                          return peer.heartbeat.state == ReplicaState::kNormal &&
                                                 peer.heartbeat.can_lead &&
                                                 !peer.heartbeat.is_lagging;
                                        });
  return context_.now.monotonic - last_commit_time_ >
             get_timeout() + 2 * context_.options.disk_stall_timeout &&
         suspecting_peers != 0 &&
         count_replicas(suspecting_peers | current_followers) >= context_.quorums.get_fault_limit();
}

// Replicas that share a disk stall together, and would otherwise resign in turn.
bool FailureDetector::has_better_successor(Duration outage_duration) const {
  return (get_connected_peers() & context_.peers.select([&](const Peer& peer) {
           return peer.heartbeat.can_lead &&
                  peer.heartbeat.delays.recent_stall < outage_duration / kMinStallRatio &&
                  peer.heartbeat.delays.flush_time < outage_duration / kMaxFlushesPerStall;
         })) != 0;
}

void FailureDetector::update(bool is_unable_to_serve, Duration outage_duration) {
  const MonotonicTime now = context_.now.monotonic;
  record_silence_of_replaced_leader();
  adaptive_timeout_.expire_records(now);

  const Metadata& metadata = context_.metadata.get();
  const ReplicaMask trimmed_peers = context_.peers.select([&](const Peer& peer) {
    return peer.is_alive(now) && peer.is_participating() &&
           get_epoch(peer.heartbeat.last_normal_view) == get_epoch(metadata.view) &&
           peer.heartbeat.base_index > context_.log.get_commit_point();
  });
  const bool has_current_log =
      trimmed_peers == 0 && get_epoch(metadata.last_normal_view) == get_epoch(metadata.view);
  can_lead_ = has_current_log && outage_duration == 0ns;

  const Duration idle_timeout = get_timeout() + kPeerTimeout;
  if (context_.get_leader() == context_.self) {
    // The timeouts of its followers apply to this check too.
    if (count_replicas(get_connected_peers()) >= context_.quorums.get_fault_limit()) {
      last_leader_message_ = now;
    }
    const bool has_lost_majority =
        now - last_leader_message_ > get_timeout() && now - view_start_time_ > idle_timeout;
    suspects_leader_ = is_unable_to_serve || !has_current_log || has_lost_majority ||
                       has_better_successor(outage_duration);
    awaited_leader_.reset();
    return;
  }
  const Peer& leader = context_.peers[context_.get_leader()];
  const bool has_resigned =
      leader.is_alive(now) &&
      (leader.heartbeat.state == ReplicaState::kRecovering ||
       leader.heartbeat.state == ReplicaState::kDiverged ||
       (leader.heartbeat.view == context_.get_view() && leader.heartbeat.suspects_leader));
  suspects_leader_ = is_leader_unable_to_commit() || has_resigned ||
                     now - last_leader_message_ > idle_timeout ||
                     get_waiting_duration() > get_timeout();
}

std::optional<View> FailureDetector::choose_view(bool is_lagging) {
  const ReplicaMask suspecting_peers = get_suspecting_peers();
  const ReplicaMask suspecting =
      suspecting_peers | (suspects_leader_ ? get_mask(context_.self) : 0);
  if (!can_lead_ || count_replicas(suspecting) < context_.quorums.get_majority()) {
    majority_since_.reset();
    return std::nullopt;
  }
  majority_since_ = majority_since_.value_or(context_.now.monotonic);

  const Quorums& quorums = context_.quorums;
  const View own_view = quorums.get_next_view_of(context_.self, context_.get_view());
  Duration delay{};
  for_each_replica(suspecting_peers, [&](ReplicaIndex replica) {
    const Peer& peer = context_.peers[replica];
    // A lagging candidate would have to catch up before the view could start.
    const bool is_better = std::pair(peer.heartbeat.is_lagging,
                                     quorums.get_next_view_of(replica, context_.get_view())) <
                           std::pair(is_lagging, own_view);
    if (peer.heartbeat.can_lead && (!suspects_leader_ || is_better)) {
      delay += kCandidateStagger + peer.round_trip.get_median();
    }
  });
  if (context_.now.monotonic < *majority_since_ + delay) return std::nullopt;
  return own_view;
}

std::optional<ReplicaIndex> FailureDetector::choose_successor() const {
  std::optional<ReplicaIndex> successor;
  const ReplicaMask connected = get_connected_peers();
  for (uint32_t step = 1; step < context_.quorums.get_replica_count(); ++step) {
    const ReplicaIndex replica = context_.quorums.get_leader(context_.get_view() + step);
    const Peer& peer = context_.peers[replica];
    if (!contains_replica(connected, replica) || !peer.heartbeat.can_lead ||
        peer.heartbeat.state != ReplicaState::kNormal) {
      continue;
    }
    // A follower with a much newer heartbeat is less likely to have just failed.
    if (!successor || context_.peers[*successor].heartbeat.is_lagging ||
        (!peer.heartbeat.is_lagging &&
         *peer.last_receive_time >
             *context_.peers[*successor].last_receive_time + kIdleHeartbeatInterval)) {
      successor = replica;
    }
  }
  return successor;
}

}  // namespace cidrel
