// The input is either a sequence of operations on an index, which is compared with a model, or the
// blocks of a run file with valid checksums, which an index must load or reject without crashing.

#include "dedup/run.h"
#include "unit/dedup/index_model.h"

namespace cidrel::simulation {
namespace {

void run_operations(ByteReader& input) {
  uint8_t seed = 0;
  uint8_t window_size = 0;
  input.read(seed, window_size);
  IndexModel model(seed);
  model.window_size = window_size;
  const auto draw_key = [&] {
    uint8_t leading_byte = 0;
    uint8_t trailing_byte = 0;
    input.read(leading_byte, trailing_byte);
    return DedupKey{uint64_t{leading_byte} << 56, trailing_byte};
  };
  for (uint8_t choice = 0; input.read(choice);) model.run_operation(choice, draw_key);
  CIDREL_ASSERT(model.check_all_keys());
}

void load_run(ByteReader& input) {
  uint8_t tier = 0;
  uint8_t record_count = 0;
  input.read(tier, record_count);
  IndexModel model(1);
  DedupFile file{"run"};
  auto writer = BlockFileWriter::create(model.disk, IndexModel::get_path(file), kRunFormat);
  RunSummary summary{tier, record_count, Position{1}, Position{1}};
  uint8_t flags = 0;
  for (ByteView payload; input.read(flags, payload);) {
    const BlockLocation location = *writer->append_block(payload);
    (flags % 2 == 0 ? summary.record_blocks : summary.prefix_blocks)
        .push_back({location.offset, location.size, uint32_t{flags} / 2 << 25});
  }
  file.digest = *writer->finish(encode_run_summary(summary));
  // Several copies start a merge.
  model.index->reset({file, file, file});
  model.scheduler.run_for(10ms);
  const std::vector<DedupKey> keys{{0, 0}, {1, 1}, {UINT64_MAX, 0}};
  if (model.scheduler.run_until([&] { return model.index->prepare_lookups(keys); }, 10ms)) {
    for (const DedupKey& key : keys) model.index->find(key);
  }
}

}  // namespace
}  // namespace cidrel::simulation

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  cidrel::ByteReader input({reinterpret_cast<const char*>(data), size});
  bool is_run_file = false;
  input.read(is_run_file);
  if (is_run_file) {
    cidrel::simulation::load_run(input);
  } else {
    cidrel::simulation::run_operations(input);
  }
  return 0;
}
