// Decodes an arbitrary manifest, and loads and merges a state file with valid checksums around an
// arbitrary block.

#include "storage/checkpoint/state_file.h"
#include "storage/checkpoint/state_file_format.h"
#include "support/simulated_file_system.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace cidrel;
  const ByteView input(reinterpret_cast<const char*>(data), size);
  if (const Result<Manifest> manifest = decode_manifest(input)) {
    CIDREL_ASSERT(decode_manifest(encode_manifest(*manifest))->summary == manifest->summary);
  }

  simulation::Scheduler scheduler;
  simulation::SimulatedFileSystem file_system(scheduler);
  CIDREL_ASSERT(file_system.create_directories("/checkpoint").is_ok());
  CheckpointStore store(file_system, "/checkpoint", 1);
  const BlockFormat format{kStateFileFormat.kind, static_cast<uint32_t>(1 + size % 2)};
  auto writer = *BlockFileWriter::create(file_system, store.get_path("input"), format);
  CIDREL_ASSERT(writer.append_block(input).is_ok());
  const CheckpointFile file{"input", *writer.finish(input)};
  const Manifest manifest{.state_files = {file, file}};
  const auto table = load_state_table(file_system, "/checkpoint", manifest, nullptr, 1 + size % 3);
  CIDREL_ASSERT(table || indicates_damage(table.get_error()));
  const auto merged = merge_state_files(manifest.state_files, true, {store, 64});
  CIDREL_ASSERT(merged || indicates_damage(merged.get_error()));
  return 0;
}
