#include "state/mutation_log.h"

#include <algorithm>
#include <vector>

namespace cidrel {
namespace {

// Moves the kept mutations of `input` to `output`, which may overlap it, and returns their size.
size_t move_kept_mutations(ByteView input, KeptMutation kept, char* output) {
  std::vector<Mutation> mutations;
  while (const auto mutation = Mutation::take_first(input)) mutations.push_back(*mutation);
  if (kept == KeptMutation::kLast) std::ranges::reverse(mutations);
  std::ranges::stable_sort(mutations, {}, &Mutation::get_key);
  mutations.erase(std::ranges::unique(mutations, {}, &Mutation::get_key).begin(), mutations.end());
  std::ranges::sort(mutations, {}, &Mutation::get_data);

  size_t size = 0;
  for (const Mutation mutation : mutations) {
    const ByteView encoding = mutation.get_encoding();
    std::memmove(output + size, encoding.data(), encoding.size());
    size += encoding.size();
  }
  return size;
}

}  // namespace

size_t compact_mutation_log(AppendBuffer& log, KeptMutation kept, size_t split_offset) {
  const ByteView input = log.get_view();
  const size_t offset = move_kept_mutations(input.substr(0, split_offset), kept, log.get_data());
  log.truncate(offset +
               move_kept_mutations(input.substr(split_offset), kept, log.get_data() + offset));
  return offset;
}

}  // namespace cidrel
