#include "state/mutation_log.h"

#include <algorithm>
#include <vector>

namespace cidrel {

void compact_mutation_log(AppendBuffer& log, KeptMutation kept) {
  std::vector<Mutation> mutations;
  ByteView input = log.get_view();
  while (const auto mutation = Mutation::take_first(input)) mutations.push_back(*mutation);
  if (kept == KeptMutation::kLast) std::ranges::reverse(mutations);
  std::ranges::stable_sort(mutations, {}, &Mutation::get_key);
  mutations.erase(std::ranges::unique(mutations, {}, &Mutation::get_key).begin(), mutations.end());
  std::ranges::sort(mutations, {}, &Mutation::get_data);

  size_t size = 0;
  for (const Mutation mutation : mutations) {
    const ByteView encoding = mutation.get_encoding();
    std::memmove(log.get_data() + size, encoding.data(), encoding.size());
    size += encoding.size();
  }
  log.truncate(size);
}

}  // namespace cidrel
