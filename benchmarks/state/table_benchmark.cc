// Grows a state table alone, without a disk, and reports the pauses of its growth.
//
//   table_benchmark [RECORDS=200000000]
//
// Half of the records have an account's size, and half a hold's. 200 million take about 14 GB.

#include "base/histogram.h"
#include "cpu_time.h"
#include "state/state_table.h"

namespace cidrel {
namespace {

void grow_table(uint64_t record_count) {
  constexpr uint64_t kGroupSize = 128;
  const Bytes values[] = {Bytes(20, 'a'), Bytes(56, 'h')};
  StateTable table;
  Histogram group_times;
  AppendBuffer encoded;
  std::vector<Mutation> mutations;
  for (uint64_t number = 0; number < record_count;) {
    encoded.clear();
    mutations.clear();
    for (const uint64_t end = number + kGroupSize; number < end; ++number) {
      const Bytes key = encode_values(number);
      Mutation::append(encoded, {static_cast<KeyHash>(compute_checksum(key)), {}, key},
                       values[number % 2]);
    }
    for (ByteView input = encoded.get_view(); const auto mutation = Mutation::take_first(input);) {
      mutations.push_back(*mutation);
    }
    // A replica does this in the background.
    if (table.get_arena().needs_spare_chunk()) {
      auto chunk = std::make_shared<MemoryChunk>();
      chunk->touch_pages();
      table.get_arena().set_spare_chunk(std::move(chunk));
    }
    const Duration start = read_cpu_time();
    table.apply_all(mutations);
    group_times.record(read_cpu_time() - start);
  }
  fmt::print(
      "{} records in {:.1f} GB; CPU time of {} insertions: p50 {} us, p99.9 {} us, "
      "maximum {} us\n",
      table.get_record_count(), static_cast<double>(table.get_arena().get_footprint_bytes()) / 1e9,
      kGroupSize, group_times.get_quantile(0.5) / 1us, group_times.get_quantile(0.999) / 1us,
      group_times.get_maximum() / 1us);
}

}  // namespace
}  // namespace cidrel

int main(int argument_count, char** arguments) {
  cidrel::grow_table(argument_count > 1 ? std::stoull(arguments[1]) : 200'000'000);
  return 0;
}
