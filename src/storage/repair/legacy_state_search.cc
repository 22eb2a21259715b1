#include "storage/repair/legacy_state_search.h"

#include <algorithm>
#include <bit>

#include "state/request_record.h"

namespace cidrel {
namespace {

constexpr uint64_t kPositionsPerCancellationCheck = uint64_t{1} << 20;
constexpr size_t kMaxSubsetCandidates = 24;

Hash128 hash_record(Mutation mutation) {
  return compute_hash128(mutation.get_record().get_encoding());
}

struct Candidate {
  // The source has the superseded position if the batch age changed at or after this one.
  Position min_change_position;
  uint64_t floor_distance = 0;  // Of the superseded position, at the write that reused its ID.
  Hash128 hash_difference;
  Bytes mutation;
};

// The source's floor advanced only between batches, so it may have kept the records just below.
// Tries every subset of the nearest candidates, in the order of a Gray code, so that each takes one
// addition. The others count as dropped.
std::optional<Bytes> find_subset_mutations(std::vector<Candidate> candidates, Hash128 hash,
                                           Hash128 expected_hash) {
  std::ranges::sort(candidates, {}, &Candidate::floor_distance);
  Bytes mutations;
  for (; candidates.size() > kMaxSubsetCandidates; candidates.pop_back()) {
    hash = hash + candidates.back().hash_difference;
    mutations += candidates.back().mutation;
  }
  uint32_t mask = 0;
  for (uint32_t step = 1; hash != expected_hash; ++step) {
    const size_t index = std::countr_zero(step);
    if (index == candidates.size()) return std::nullopt;
    mask ^= 1U << index;
    const Hash128 difference = candidates[index].hash_difference;
    hash = (mask >> index & 1) != 0 ? hash + difference : hash - difference;
  }
  for (size_t index = 0; index < candidates.size(); ++index) {
    if ((mask >> index & 1) != 0) mutations += candidates[index].mutation;
  }
  return mutations;
}

}  // namespace

std::optional<Bytes> find_window_record(const StateTable& table, const StateSummary& summary,
                                        uint64_t max_batch_age_commands,
                                        const std::function<bool()>& is_cancelled) {
  AppendBuffer encoding;
  for (Position position; position <= summary.position; ++position) {
    if ((position.value + 1) % kPositionsPerCancellationCheck == 0 && is_cancelled()) break;
    DedupWindow window;
    window.set_retention({summary.dedup_window_commands, max_batch_age_commands}, position,
                         FirstExpiry::kImmediate);
    Bytes record = window.encode_record();
    encoding.clear();
    const Hash128 other_records_hash =
        summary.table_hash - hash_record(Mutation::append(encoding, kDedupWindowKey, record));
    if (other_records_hash == table.get_hash() || other_records_hash == table.get_replayable_hash())
      return record;
  }
  return std::nullopt;
}

std::optional<Bytes> find_superseded_position_mutations(const StateTable& table,
                                                        const DedupWindow& window,
                                                        Hash128 expected_hash) {
  std::vector<Candidate> candidates;
  const Position floor_at_change = window.get_floor({});
  table.visit_segments([&](ByteView mutations) {
    while (const auto mutation = Mutation::take_first(mutations)) {
      if (mutation->get_key().space != KeySpace::kPinned) continue;
      PinnedRecord pinned = decode_pinned_record(mutation->get_record().get_value());
      const Position position = pinned.request.position;
      const Position superseded = std::exchange(pinned.request.superseded_position, Position());
      if (superseded == Position() || superseded > window.get_floor(position - 1)) continue;
      AppendBuffer value;
      AppendBuffer encoding;
      const Mutation replacement = Mutation::append(
          encoding, mutation->get_key(), encode_pinned_record(pinned.request, pinned.value, value));
      // Until the change, the floor rose by one with each write.
      candidates.push_back({position + (floor_at_change - std::min(superseded, floor_at_change)),
                            window.get_floor(position - 1) - superseded,
                            hash_record(replacement) - hash_record(*mutation),
                            Bytes(replacement.get_encoding())});
    }
    return true;
  });
  std::ranges::sort(candidates, std::greater(), &Candidate::min_change_position);

  Hash128 hash = table.get_hash();
  Bytes mutations;
  for (auto next = candidates.begin(); hash != expected_hash; ++next) {
    if (next == candidates.end())
      return find_subset_mutations(std::move(candidates), table.get_hash(), expected_hash);
    hash = hash + next->hash_difference;
    mutations += next->mutation;
  }
  return mutations;
}

}  // namespace cidrel
