#include "protocol/recovery/divergence_detector.h"

#include <algorithm>

namespace cidrel {
namespace {

constexpr size_t kMaxOwnPointCount = 4096;

bool is_participating(ReplicaState state) {
  return state == ReplicaState::kNormal || state == ReplicaState::kViewChange;
}

bool has_newest_digest(uint64_t heartbeat_sequence) { return heartbeat_sequence % 2 == 1; }

}  // namespace

void DivergenceDetector::record_own_progress() {
  const LogIndex final_index = context_.execution.get_final_index();
  const ExecutionPoint point{final_index, context_.execution.get_position_at(final_index)};
  const uint64_t epoch = get_epoch(context_.get_view());
  const bool is_state_replaced =
      !own_points_.empty() &&
      (point.index < own_points_.back().index || point.position < own_points_.back().position);
  if (is_state_replaced || epoch != epoch_ || context_.get_log_id() != log_id_) {
    log_id_ = context_.get_log_id();
    epoch_ = epoch;
    own_points_.clear();
    comparisons_ = {};
    confirmed_index_ = confirmed_hash_index_ = {};
  }
  // Position 0 means unknown, in a heartbeat too.
  if (point.position == Position()) return;
  if (own_points_.empty() || own_points_.back().index < point.index) own_points_.push_back(point);
  if (own_points_.size() > kMaxOwnPointCount) own_points_.pop_front();
  for (PeerComparison& comparison : comparisons_) {
    for (auto* pending : {&comparison.oldest_pending_point, &comparison.newest_pending_point}) {
      if (*pending && compare_point(**pending, comparison)) pending->reset();
    }
  }
}

void DivergenceDetector::compare_heartbeat(ReplicaIndex peer, const Heartbeat& heartbeat) {
  PeerComparison& comparison = comparisons_[peer];
  if (!is_participating(heartbeat.state)) comparison = {};
  // Replicas in different views may be on the two sides of an accepted loss.
  if (heartbeat.state != ReplicaState::kNormal || context_.state != ReplicaState::kNormal ||
      heartbeat.view != context_.get_view()) {
    return;
  }
  compare_peer_digest(peer, heartbeat.digest);
  if (has_newest_digest(heartbeat.sequence))
    comparison.sends_only_boundaries = heartbeat.digest.index < heartbeat.execution.final_index;

  const ExecutionPoint point{heartbeat.execution.final_index, heartbeat.commit_position};
  if (point.position == Position() || compare_point(point, comparison)) return;
  comparison.newest_pending_point = point;
  if (!comparison.oldest_pending_point) comparison.oldest_pending_point = point;
}

void DivergenceDetector::compare_peer_digest(ReplicaIndex peer, const StateDigest& digest) {
  record_own_progress();
  PeerComparison& comparison = comparisons_[peer];
  std::optional<StateDigest>& pending = comparison.pending_digest;
  if (pending && compare_digest(*pending, comparison)) pending.reset();
  if (!compare_digest(digest, comparison) && !pending) pending = digest;
}

// Idle replicas share their newest digest, and busy ones the periodic ones. Release 0.4.0 knows
// only those of checkpoint boundaries.
StateDigest DivergenceDetector::choose_heartbeat_digest(uint64_t sequence) const {
  const DigestHistory& history = context_.execution.get_digest_history();
  if (has_newest_digest(sequence)) return history.get_newest_digest();
  return sequence % 8 == 0 ? context_.execution.get_summary().digest
                           : history.get_newest_periodic_digest();
}

bool DivergenceDetector::Agreement::record_outcome(LogIndex index, bool is_equal) {
  if (!is_equal && !differing_index) differing_index = index;
  if (!is_equal || index < differing_index.value_or(LogIndex())) return false;
  differing_index.reset();
  matched_index = std::max(matched_index, index);
  return true;
}

bool DivergenceDetector::compare_digest(const StateDigest& digest, PeerComparison& comparison) {
  if (digest.index > context_.execution.get_final_index()) return false;
  std::optional<Hash128> hash = context_.execution.get_digest_history().find_hash(digest.index);
  const auto& boundaries = context_.execution.get_recent_digests();
  if (const auto own = std::ranges::find(boundaries, digest.index, &StateDigest::index);
      own != boundaries.end() && digest.index != LogIndex()) {
    hash = own->hash;
  }
  if (hash && comparison.state_hash.record_outcome(digest.index, *hash == digest.hash)) {
    confirmed_hash_index_ =
        std::max(confirmed_hash_index_, find_majority_match(&PeerComparison::state_hash));
  }
  return true;
}

bool DivergenceDetector::compare_point(const ExecutionPoint& point, PeerComparison& comparison) {
  if (own_points_.empty() || own_points_.back().index < point.index) return false;
  // Positions never decrease, so the adjacent points bound the own position at `point.index`.
  const auto next = std::ranges::lower_bound(own_points_, point.index, {}, &ExecutionPoint::index);
  const Position max_position = next->position;
  const Position min_position = next->index == point.index    ? max_position
                                : next == own_points_.begin() ? Position()
                                                              : std::prev(next)->position;
  const bool is_possible = point.position >= min_position && point.position <= max_position;
  if ((!is_possible || min_position == max_position) &&
      comparison.position.record_outcome(point.index, is_possible)) {
    confirmed_index_ = std::max(confirmed_index_, find_majority_match(&PeerComparison::position));
  }
  return true;
}

LogIndex DivergenceDetector::find_majority_match(Agreement PeerComparison::* field) const {
  PerReplica<LogIndex> indexes{};
  std::ranges::transform(comparisons_, indexes.begin(), [&](const PeerComparison& comparison) {
    return (comparison.*field).matched_index;
  });
  if (context_.self != kLearnerIndex) indexes[context_.self] = context_.execution.get_final_index();
  std::ranges::sort(indexes, std::greater<>());
  return indexes[context_.quorums.get_majority() - 1];
}

std::optional<LogIndex> DivergenceDetector::find_majority_difference(
    Agreement PeerComparison::* field) const {
  uint32_t differing_count = 0;
  LogIndex last_index;
  for (const PeerComparison& comparison : comparisons_) {
    const std::optional<LogIndex>& index = (comparison.*field).differing_index;
    differing_count += index.has_value();
    last_index = std::max(last_index, index.value_or(LogIndex()));
  }
  if (differing_count < context_.quorums.get_majority()) return std::nullopt;
  return last_index;
}

bool DivergenceDetector::is_hash_presumed_equal(LogIndex index) const {
  uint32_t count = 1;
  for_each_replica(context_.peers.get_all(), [&](ReplicaIndex peer) {
    const PeerComparison& comparison = comparisons_[peer];
    count += comparison.state_hash.matched_index >= index ||
             (comparison.sends_only_boundaries && !comparison.state_hash.differing_index &&
              context_.peers[peer].is_alive(context_.now.monotonic));
  });
  return count >= context_.quorums.get_majority();
}

std::optional<std::string> DivergenceDetector::find_divergence() const {
  if (const auto index = find_majority_difference(&PeerComparison::position))
    return fmt::format("the position at index {} differs from a majority's", *index);
  if (const auto index = find_majority_difference(&PeerComparison::state_hash))
    return fmt::format("the state hash at index {} differs from a majority's", *index);
  return std::nullopt;
}

std::optional<LogIndex> DivergenceDetector::find_disputed_index() const {
  if (context_.quorums.get_majority() == 1) return std::nullopt;
  LogIndex index = context_.execution.get_position_conflict_index();
  for (ReplicaIndex peer = 0; peer < comparisons_.size(); ++peer) {
    const PeerComparison& comparison = comparisons_[peer];
    index = std::max(index, comparison.position.differing_index.value_or(LogIndex()));
    const std::optional<LogIndex>& hash_index = comparison.state_hash.differing_index;
    if (hash_index > confirmed_hash_index_ &&
        context_.peers[peer].is_alive(context_.now.monotonic) &&
        !is_hash_presumed_equal(*hash_index)) [[unlikely]] {
      return hash_index;
    }
  }
  if (index <= confirmed_index_) return std::nullopt;
  return index;
}

}  // namespace cidrel
