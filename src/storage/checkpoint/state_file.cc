#include "storage/checkpoint/state_file.h"

#include <algorithm>
#include <bit>

#include "base/parallel_tasks.h"
#include "state/ordered_key.h"
#include "storage/checkpoint/state_file_format.h"

namespace cidrel {
namespace {

constexpr uint64_t kHashCount = uint64_t{1} << 32;
constexpr size_t kMergeChunkBytes = size_t{128} << 10;
constexpr uint64_t kMinBytesPerLoadPart = uint64_t{8} << 20;
constexpr uint64_t kMaxLoadPartCount = 16;
// Each loading thread has a cursor for each file, which takes about 330 KB with the largest values.
constexpr size_t kMaxLoadCursorCount = 384;

// A binary heap of the cursors that have a current mutation: by key, and then from the oldest file.
class CursorHeap {
 public:
  void insert(StateFileCursor& cursor) {
    if (!cursor.get_current()) return;
    entries_.push_back({cursor.get_current()->get_hash(), &cursor});
    std::ranges::push_heap(entries_, is_after);
  }

  bool is_empty() const { return entries_.empty(); }
  StateFileCursor& get_first() const { return *entries_[0].cursor; }

  // Tells whether a newer file has the key of the first cursor.
  bool is_first_overridden() const {
    const auto has_same_key = [this](size_t index) {
      return index < entries_.size() && entries_[index].hash == entries_[0].hash &&
             entries_[index].cursor->get_current()->get_key() ==
                 get_first().get_current()->get_key();
    };
    return has_same_key(1) || has_same_key(2);
  }

  // Restores the order after the first cursor has advanced. Unlike pop_heap() and push_heap(), it
  // takes two comparisons while the largest file stays first.
  void update_first() {
    if (get_first().get_current()) {
      entries_[0].hash = get_first().get_current()->get_hash();
    } else {
      entries_[0] = entries_.back();
      entries_.pop_back();
    }
    for (size_t parent = 0, child = 1; child < entries_.size(); child = 2 * parent + 1) {
      if (child + 1 < entries_.size() && is_after(entries_[child], entries_[child + 1])) ++child;
      if (!is_after(entries_[parent], entries_[child])) break;
      std::swap(entries_[std::exchange(parent, child)], entries_[child]);
    }
  }

 private:
  struct Entry {
    KeyHash hash = 0;
    StateFileCursor* cursor = nullptr;  // In an array that starts with the oldest file.
  };

  static bool is_after(const Entry& left, const Entry& right) {
    if (left.hash != right.hash) return left.hash > right.hash;
    return std::pair(left.cursor->get_current()->get_key(), left.cursor) >
           std::pair(right.cursor->get_current()->get_key(), right.cursor);
  }

  std::vector<Entry> entries_;
};

// Open state files, oldest first. The const functions are thread-safe.
class StateFileGroup {
 public:
  static Result<StateFileGroup> open(FileSystem& file_system, const std::string& directory,
                                     std::span<const CheckpointFile> files,
                                     size_t max_chunk_bytes) {
    StateFileGroup group;
    for (const CheckpointFile& file : files) {
      CIDREL_ASSIGN_OR_RETURN(BlockFileReader reader,
                              open_checkpoint_file(file_system, directory, file, kStateFileFormat));
      // Each thread has a buffer for each file, so those of the many small files must be small.
      const size_t chunk_bytes =
          std::clamp<size_t>(std::bit_floor(file.digest.size / 128), 32 << 10, max_chunk_bytes);
      group.inputs_.push_back({std::move(reader), chunk_bytes});
    }
    return group;
  }

  // Without the indexes, visit_newest() reads each file from its start.
  Status read_indexes() {
    for (Input& input : inputs_) {
      CIDREL_ASSIGN_OR_RETURN(input.index, read_state_file_index(input.reader));
    }
    return {};
  }

  // Passes the newest mutation of each key with a hash in [begin_hash, end_hash) to `visit`, which
  // returns a Status, in key order.
  template <typename Visitor>
  Status visit_newest(KeyHash begin_hash, uint64_t end_hash, const Visitor& visit) const {
    const std::shared_ptr<ZSTD_DCtx> decompressor(ZSTD_createDCtx(), ZSTD_freeDCtx);
    std::vector<StateFileCursor> cursors;
    cursors.reserve(inputs_.size());
    CursorHeap heap;
    for (const Input& input : inputs_) {
      StateFileCursor& cursor =
          cursors.emplace_back(input.reader, find_block_offset(input.index, begin_hash),
                               input.chunk_bytes, *decompressor);
      do {
        CIDREL_RETURN_IF_ERROR(cursor.advance());
      } while (cursor.get_current() && cursor.get_current()->get_hash() < begin_hash);
      heap.insert(cursor);
    }
    for (; !heap.is_empty(); heap.update_first()) {
      const Mutation mutation = *heap.get_first().get_current();
      if (mutation.get_hash() >= end_hash) break;
      if (!heap.is_first_overridden()) CIDREL_RETURN_IF_ERROR(visit(mutation));
      CIDREL_RETURN_IF_ERROR(heap.get_first().advance());
    }
    return {};
  }

  // In hash order, the table is filled one segment at a time, within the cache.
  Status apply_range(KeyHash begin_hash, uint64_t end_hash, StateTable& table) const {
    return visit_newest(begin_hash, end_hash, [&table](Mutation mutation) -> Status {
      const TableKey key = mutation.get_key();
      if (key.space == KeySpace::kOrdered && key.bytes.size() != sizeof(OrderedKey)) {
        return make_system_error(EBADMSG, "a state file has an ordered key of {} bytes, not {}",
                                 key.bytes.size(), sizeof(OrderedKey));
      }
      table.apply(mutation, nullptr);
      return {};
    });
  }

 private:
  struct Input {
    BlockFileReader reader;
    size_t chunk_bytes = 0;
    StateFileIndex index;
  };

  std::vector<Input> inputs_;
};

Result<std::unique_ptr<StateTable>> check_table_hash(std::unique_ptr<StateTable> table,
                                                     const Manifest& manifest,
                                                     const std::string& directory) {
  const Hash128 expected = manifest.summary.table_hash;
  if (table->get_replayable_hash() == expected || table->get_hash() == expected) return table;
  return make_system_error(EBADMSG, "the state files in {} do not match the manifest's hash",
                           directory);
}

// `add_mutations` receives a StateFileWriter, and returns a Status.
template <typename Source>
Result<CheckpointFile> create_state_file(const StateFileTarget& target, uint64_t expected_bytes,
                                         const Source& add_mutations) {
  const std::string name = target.store.generate_file_name("state");
  CIDREL_ASSIGN_OR_RETURN(
      BlockFileWriter output,
      BlockFileWriter::create(target.store.get_file_system(), target.store.get_path(name),
                              kStateFileFormat,
                              target.store.get_spare_files().take_path(expected_bytes)));
  StateFileWriter writer(std::move(output), target.block_bytes);
  CIDREL_RETURN_IF_ERROR(add_mutations(writer));
  CIDREL_ASSIGN_OR_RETURN(const BlockFileDigest digest, writer.finish());
  return CheckpointFile{name, digest};
}

}  // namespace

Result<CheckpointFile> write_state_file(const MutationBuffer& buffer, const StateFileTarget& target,
                                        uint64_t expected_bytes) {
  return create_state_file(target, expected_bytes, [&buffer](StateFileWriter& writer) {
    return buffer.visit_newest(std::bind_front(&StateFileWriter::add_mutation, &writer));
  });
}

Result<CheckpointFile> merge_state_files(std::span<const CheckpointFile> inputs, bool is_base,
                                         const StateFileTarget& target,
                                         const std::function<Status(uint64_t)>& check_size) {
  CIDREL_ASSIGN_OR_RETURN(
      const StateFileGroup group,
      StateFileGroup::open(target.store.get_file_system(), target.store.get_directory(), inputs,
                           kMergeChunkBytes));
  uint64_t checked_bytes = 0;
  // In a state of constant size, a merge drops about half of its input.
  return create_state_file(target, sum_file_sizes(inputs) / 2, [&](StateFileWriter& writer) {
    return group.visit_newest(0, kHashCount, [&](Mutation mutation) -> Status {
      if (check_size && writer.get_size() != checked_bytes) {
        checked_bytes = writer.get_size();
        CIDREL_RETURN_IF_ERROR(check_size(checked_bytes));
      }
      return is_base && mutation.get_record().is_tombstone() ? Status()
                                                             : writer.add_mutation(mutation);
    });
  });
}

Result<std::unique_ptr<StateTable>> load_state_table(FileSystem& file_system,
                                                     const std::string& directory,
                                                     const Manifest& manifest,
                                                     TaskRunnerFactory* runner_factory,
                                                     size_t min_part_count) {
  CIDREL_ASSIGN_OR_RETURN(
      StateFileGroup group,
      StateFileGroup::open(file_system, directory, manifest.state_files, kBulkChunkBytes));
  const uint64_t byte_count = runner_factory == nullptr ? 0 : sum_file_sizes(manifest.state_files);
  const size_t part_count = std::bit_floor(std::max<uint64_t>(
      std::min(byte_count / kMinBytesPerLoadPart, kMaxLoadPartCount), min_part_count));
  // Also for one part, so that a load checks every byte of the files.
  CIDREL_RETURN_IF_ERROR(group.read_indexes());

  const size_t thread_count = std::clamp<size_t>(
      kMaxLoadCursorCount / std::max<size_t>(manifest.state_files.size(), 1), 1, part_count);
  std::vector<std::unique_ptr<StateTable>> parts(part_count);
  CIDREL_RETURN_IF_ERROR(run_parallel_tasks(runner_factory, "state-load", TaskPriority::kCatchUp,
                                            thread_count, part_count, [&](size_t index) {
                                              const uint64_t hash_count = kHashCount / part_count;
                                              parts[index] = std::make_unique<StateTable>();
                                              return group.apply_range(
                                                  static_cast<KeyHash>(index * hash_count),
                                                  (index + 1) * hash_count, *parts[index]);
                                            }));
  return check_table_hash(std::make_unique<StateTable>(std::move(parts)), manifest, directory);
}

Result<std::unique_ptr<StateTable>> update_state_table(std::unique_ptr<StateTable> table,
                                                       size_t applied_file_count,
                                                       FileSystem& file_system,
                                                       const std::string& directory,
                                                       const Manifest& manifest) {
  const auto files = std::span(manifest.state_files).subspan(applied_file_count);
  CIDREL_ASSIGN_OR_RETURN(const StateFileGroup group,
                          StateFileGroup::open(file_system, directory, files, kBulkChunkBytes));
  CIDREL_RETURN_IF_ERROR(group.apply_range(0, kHashCount, *table));
  return check_table_hash(std::move(table), manifest, directory);
}

Result<BlockFileReader> open_checkpoint_file(FileSystem& file_system, const std::string& directory,
                                             const CheckpointFile& file,
                                             const BlockFormat& format) {
  const std::string path = join_path(directory, file.name);
  CIDREL_ASSIGN_OR_RETURN(BlockFileReader reader, BlockFileReader::open(file_system, path, format));
  if (reader.get_digest() != file.digest) {
    return make_system_error(EBADMSG, "{} is not the file that the manifest names", path);
  }
  return reader;
}

bool indicates_damage(const Error& error) {
  return error.error_number == EBADMSG || error.error_number == ENOENT || error.error_number == EIO;
}

}  // namespace cidrel
