#include "protocol/recovery/divergence_detector.h"

#include <algorithm>

namespace cidrel {
namespace {

constexpr size_t kMaxOwnPointCount = 4096;

bool is_participating(ReplicaState state) {
  return state == ReplicaState::kNormal || state == ReplicaState::kViewChange;
}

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
    confirmed_index_ = {};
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
    differing_digest_peers_ &= ~get_mask(peer);
    return;
  }
  compare_digest(peer, heartbeat.digest);

  record_own_progress();
  const ExecutionPoint point{heartbeat.execution.final_index, heartbeat.commit_position};
  if (point.position == Position() || compare_point(point, comparison)) return;
  comparison.newest_pending_point = point;
  if (!comparison.oldest_pending_point) comparison.oldest_pending_point = point;
}

void DivergenceDetector::compare_digest(ReplicaIndex peer, const StateDigest& digest) {
  const auto& digests = context_.execution.get_recent_digests();
  const auto own = std::ranges::find(digests, digest.index, &StateDigest::index);
  if (digest.index.value == 0 || own == digests.end()) return;
  differing_digest_peers_ &= ~get_mask(peer);
  if (own->hash == digest.hash) return;
  differing_digest_peers_ |= get_mask(peer);
  differing_digest_index_ = digest.index;
}

bool DivergenceDetector::compare_point(const ExecutionPoint& point, PeerComparison& comparison) {
  if (own_points_.empty() || own_points_.back().index < point.index) return false;
  // Positions never decrease, so the adjacent points bound the own position at `point.index`.
  const auto next = std::ranges::lower_bound(own_points_, point.index, {}, &ExecutionPoint::index);
  const Position max_position = next->position;
  const Position min_position = next->index == point.index    ? max_position
                                : next == own_points_.begin() ? Position()
                                                              : std::prev(next)->position;
  if (point.position < min_position || point.position > max_position) {
    if (!comparison.differing_index) comparison.differing_index = point.index;
  } else if (min_position == max_position &&
             point.index >= comparison.differing_index.value_or(LogIndex())) {
    comparison.differing_index.reset();
    comparison.matched_index = std::max(comparison.matched_index, point.index);
    update_confirmed_index();
  }
  return true;
}

void DivergenceDetector::update_confirmed_index() {
  PerReplica<LogIndex> indexes{};
  std::ranges::transform(comparisons_, indexes.begin(), &PeerComparison::matched_index);
  indexes[context_.self] = own_points_.back().index;
  std::ranges::sort(indexes, std::greater<>());
  confirmed_index_ = std::max(confirmed_index_, indexes[context_.quorums.get_majority() - 1]);
}

std::optional<std::string> DivergenceDetector::find_divergence() const {
  if (count_replicas(differing_digest_peers_) >= context_.quorums.get_majority()) {
    return fmt::format("the state hash at index {} differs from a majority's",
                       differing_digest_index_);
  }
  ReplicaMask differing_peers = 0;
  LogIndex last_index;
  for_each_replica(context_.peers.get_all(), [&](ReplicaIndex peer) {
    if (const std::optional<LogIndex> index = comparisons_[peer].differing_index) {
      differing_peers |= get_mask(peer);
      last_index = std::max(last_index, *index);
    }
  });
  if (count_replicas(differing_peers) < context_.quorums.get_majority()) return std::nullopt;
  return fmt::format("the position at index {} differs from a majority's", last_index);
}

std::optional<LogIndex> DivergenceDetector::find_disputed_index() const {
  LogIndex index = context_.execution.get_position_conflict_index();
  for (const PeerComparison& comparison : comparisons_)
    index = std::max(index, comparison.differing_index.value_or(LogIndex()));
  if (index <= confirmed_index_ || context_.quorums.get_majority() == 1) return std::nullopt;
  return index;
}

}  // namespace cidrel
