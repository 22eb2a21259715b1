#include "storage/checkpoint/mutation_buffer.h"

#include <algorithm>
#include <array>
#include <functional>

#include "base/prefetch.h"
#include "base/radix_sort.h"

namespace cidrel {
namespace {

constexpr size_t kTypicalMutationBytes = 48;

bool have_same_key(Mutation left, Mutation right) {
  return left.get_record().get_space() == right.get_record().get_space() &&
         are_short_bytes_equal(left.get_record().get_key(), right.get_record().get_key());
}

void prefetch_mutation(Mutation mutation) {
  prefetch_line(mutation.get_data());
  prefetch_line(mutation.get_data() + kTypicalMutationBytes - 1);
}

// `mutations` have one hash, and are in log order. Keeps the newest of each key.
void sort_equal_hashes(std::vector<Mutation>& mutations) {
  const Mutation last = mutations.back();
  if (std::ranges::all_of(mutations, std::bind_front(have_same_key, last))) [[likely]] {
    mutations = {last};
    return;
  }
  std::ranges::reverse(mutations);
  std::ranges::stable_sort(mutations, {}, &Mutation::get_key);
  mutations.erase(std::unique(mutations.begin(), mutations.end(), have_same_key), mutations.end());
}

}  // namespace

void MutationBuffer::append(ByteView mutations) {
  constexpr size_t kChunkBytes = size_t{96} << 10;
  if (mutations.empty()) return;
  size_ += mutations.size();
  for (;; ++current_index_) {
    if (current_index_ == chunks_.size()) chunks_.emplace_back().reserve(kChunkBytes);
    Bytes& chunk = chunks_[current_index_];
    if (chunk.empty() || chunk.size() + mutations.size() <= chunk.capacity()) {
      chunk.append(mutations);
      return;
    }
  }
}

void MutationBuffer::clear() {
  chunks_.resize(std::min(chunks_.size(), current_index_ + 1));
  for (Bytes& chunk : chunks_) chunk.clear();
  current_index_ = 0;
  size_ = 0;
}

Status MutationBuffer::visit_newest(const std::function<Status(Mutation)>& visit) const {
  // Many mutations replace a recent one. A direct-mapped table drops that while it is still cached.
  const size_t expected_count = size_ / kTypicalMutationBytes;
  constexpr uint64_t kNoSortKey = UINT64_MAX;
  std::array<uint64_t, 1024> recent;
  recent.fill(kNoSortKey);
  HugePageVector<Mutation> mutations;
  HugePageVector<uint64_t> sort_keys;  // The hash above the index into `mutations`.
  mutations.reserve(expected_count);
  sort_keys.reserve(expected_count);
  for (const ByteView chunk : chunks_) {
    for (size_t offset = 0; offset < chunk.size();) {
      constexpr size_t kPrefetchBytes = 2048;
      prefetch_line(&chunk[std::min(offset + kPrefetchBytes, chunk.size() - 1)]);
      const Mutation mutation(&chunk[offset]);
      offset += mutation.get_encoding().size();
      uint64_t& sort_key = recent[mutation.get_hash() % recent.size()];
      if (sort_key >> 32 == mutation.get_hash() && sort_key != kNoSortKey &&
          have_same_key(mutations[static_cast<uint32_t>(sort_key)], mutation)) {
        mutations[static_cast<uint32_t>(sort_key)] = mutation;
        continue;
      }
      sort_key = uint64_t{mutation.get_hash()} << 32 | mutations.size();
      sort_keys.push_back(sort_key);
      mutations.push_back(mutation);
    }
  }
  sort_by_high_half(sort_keys);

  constexpr size_t kPrefetchDistance = 32;
  const auto get_mutation = [&](size_t rank) -> const Mutation& {
    return mutations[static_cast<uint32_t>(sort_keys[std::min(rank, sort_keys.size() - 1)])];
  };
  std::vector<Mutation> newest;
  for (size_t rank = 0; rank < sort_keys.size();) {
    newest.clear();
    for (const uint64_t hash = sort_keys[rank] >> 32;
         rank < sort_keys.size() && sort_keys[rank] >> 32 == hash; ++rank) {
      // Each mutation costs two dependent cache misses.
      prefetch_line(&get_mutation(rank + 2 * kPrefetchDistance));
      prefetch_mutation(get_mutation(rank + kPrefetchDistance));
      newest.push_back(get_mutation(rank));
    }
    if (newest.size() > 1) sort_equal_hashes(newest);
    for (const Mutation mutation : newest) CIDREL_RETURN_IF_ERROR(visit(mutation));
  }
  return {};
}

}  // namespace cidrel
