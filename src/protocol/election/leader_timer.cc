#include "protocol/election/leader_timer.h"

namespace cidrel {

void LeaderTimer::restart() {
  role_start_time_ = last_message_time_ = context_.now.monotonic;
  if (get_waiting_duration() > context_.options.leader_timeout) replaced_leader_ = awaited_leader_;
  awaited_leader_.reset();
}

void LeaderTimer::record_message() {
  timeout_.record_silence(context_.now.monotonic, get_waiting_duration());
  awaited_leader_.reset();
  last_message_time_ = context_.now.monotonic;
}

void LeaderTimer::record_waiting() {
  const ReplicaIndex leader = context_.get_leader();
  if (awaited_leader_ || leader == context_.self) return;
  awaited_leader_ = {leader, context_.peers[leader].heartbeat.boot_nonce, context_.now.monotonic};
}

void LeaderTimer::record_own_stall(Duration lateness) {
  timeout_.record_delay(lateness);
  // The leader's messages may be waiting in the socket, so this time is not its silence.
  const MonotonicTime now = context_.now.monotonic;
  last_message_time_ = std::min(last_message_time_ + lateness, now);
  role_start_time_ = lateness > kPeerTimeout / 2 ? now : std::min(role_start_time_ + lateness, now);
  if (awaited_leader_) awaited_leader_->since = std::min(awaited_leader_->since + lateness, now);
}

void LeaderTimer::update() {
  timeout_.expire_records(context_.now.monotonic);
  if (!replaced_leader_) return;
  const Peer& peer = context_.peers[replaced_leader_->replica];
  if (peer.last_receive_time <= replaced_leader_->since) return;
  // If the same process speaks again, it had not failed.
  if (peer.heartbeat.boot_nonce == replaced_leader_->boot_nonce) {
    timeout_.record_silence(context_.now.monotonic,
                            *peer.last_receive_time - replaced_leader_->since);
  }
  replaced_leader_.reset();
}

// The last samples of a dead leader are never replaced, and may be those of a pause. On a longer
// link, its heartbeats arrive without being asked for.
Duration LeaderTimer::get_timeout() const {
  const Duration round_trip = context_.peers[context_.get_leader()].round_trip.get_median();
  return timeout_.get_timeout() + 2 * std::min<Duration>(round_trip, 1s);
}

}  // namespace cidrel
