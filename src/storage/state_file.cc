#include "storage/state_file.h"

#include <algorithm>

#include "storage/chunk_supply.h"

namespace cidrel {
namespace {

class StateFileWriter {
 public:
  static Result<StateFileWriter> create(const StateFileTarget& target, uint64_t expected_bytes) {
    std::string name = target.store.generate_file_name("state");
    CIDREL_ASSIGN_OR_RETURN(
        BlockFileWriter output,
        BlockFileWriter::create(target.store.get_file_system(), target.store.get_path(name),
                                kStateFileFormat, target.pacing,
                                target.store.get_spare_files().take_path(expected_bytes)));
    return StateFileWriter(std::move(output), std::move(name), target.block_bytes);
  }

  Status add(Mutation mutation) {
    block_.append(mutation.get_encoding());
    return block_.size() < block_bytes_ ? Status() : write_block();
  }
  Result<CheckpointFile> finish() {
    if (!block_.empty()) CIDREL_RETURN_IF_ERROR(write_block());
    CIDREL_ASSIGN_OR_RETURN(const BlockFileDigest digest, output_.finish({}));
    return CheckpointFile{name_, digest};
  }

 private:
  StateFileWriter(BlockFileWriter output, std::string name, uint64_t block_bytes)
      : output_(std::move(output)), name_(std::move(name)), block_bytes_(block_bytes) {}

  Status write_block() {
    CIDREL_RETURN_IF_ERROR(output_.append_block(block_));
    block_.clear();
    return {};
  }

  BlockFileWriter output_;
  std::string name_;
  uint64_t block_bytes_;
  Bytes block_;
};

struct StateFileCursor {
  std::string name;
  BlockScanner scanner;
  ByteView unread;                  // Of the current block.
  std::optional<Mutation> current;  // Nothing at the end of the file.

  Status advance() {
    while (unread.empty()) {
      CIDREL_ASSIGN_OR_RETURN(const std::optional<ByteView> block, scanner.read_next());
      current.reset();
      if (!block) return {};
      unread = *block;
    }
    current = Mutation::take_first(unread);
    if (!current) return make_system_error(EBADMSG, "state file {} has a truncated record", name);
    return {};
  }
};

// A binary heap of the cursors that have a current mutation: by key, and then from the oldest file.
class CursorHeap {
 public:
  void insert(StateFileCursor& cursor) {
    if (!cursor.current) return;
    entries_.push_back({cursor.current->get_hash(), &cursor});
    std::ranges::push_heap(entries_, is_after);
  }

  bool is_empty() const { return entries_.empty(); }
  StateFileCursor& get_first() const { return *entries_[0].cursor; }

  // Tells whether a newer file has the key of the first cursor.
  bool is_first_overridden() const {
    const auto has_same_key = [this](size_t index) {
      return index < entries_.size() && entries_[index].hash == entries_[0].hash &&
             entries_[index].cursor->current->get_key() == get_first().current->get_key();
    };
    return has_same_key(1) || has_same_key(2);
  }

  // Restores the order after the first cursor has advanced. Unlike pop_heap() and push_heap(), it
  // takes two comparisons while the largest file stays first.
  void update_first() {
    if (get_first().current) {
      entries_[0].hash = get_first().current->get_hash();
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
    return std::pair(left.cursor->current->get_key(), left.cursor) >
           std::pair(right.cursor->current->get_key(), right.cursor);
  }

  std::vector<Entry> entries_;
};

// Passes the newest mutation of each key to `visit`, which returns a Status, in key order.
template <typename Visitor>
Status visit_newest_mutations(FileSystem& file_system, const std::string& directory,
                              std::span<const CheckpointFile> files, const IoPacing& pacing,
                              TaskRunner* read_ahead_runner, const Visitor& visit) {
  std::vector<StateFileCursor> cursors;
  cursors.reserve(files.size());
  CursorHeap heap;
  for (const CheckpointFile& file : files) {
    CIDREL_ASSIGN_OR_RETURN(BlockFileReader reader,
                            open_checkpoint_file(file_system, directory, file, kStateFileFormat));
    cursors.push_back({file.name, BlockScanner(std::move(reader), pacing)});
    if (read_ahead_runner != nullptr) cursors.back().scanner.enable_read_ahead(*read_ahead_runner);
    CIDREL_RETURN_IF_ERROR(cursors.back().advance());
    heap.insert(cursors.back());
  }
  for (; !heap.is_empty(); heap.update_first()) {
    if (!heap.is_first_overridden()) CIDREL_RETURN_IF_ERROR(visit(*heap.get_first().current));
    CIDREL_RETURN_IF_ERROR(heap.get_first().advance());
  }
  return {};
}

}  // namespace

Result<CheckpointFile> write_state_file(const MutationBuffer& buffer, const StateFileTarget& target,
                                        uint64_t expected_bytes) {
  CIDREL_ASSIGN_OR_RETURN(StateFileWriter writer, StateFileWriter::create(target, expected_bytes));
  CIDREL_RETURN_IF_ERROR(
      buffer.visit_newest([&writer](Mutation mutation) { return writer.add(mutation); }));
  return writer.finish();
}

Result<CheckpointFile> merge_state_files(std::span<const CheckpointFile> inputs, bool is_base,
                                         const StateFileTarget& target) {
  // In a state of constant size, a merge drops about half of its input.
  CIDREL_ASSIGN_OR_RETURN(StateFileWriter writer,
                          StateFileWriter::create(target, sum_file_sizes(inputs) / 2));
  IoPacing read_pacing = target.pacing;
  read_pacing.bytes_per_second *= 4;
  CIDREL_RETURN_IF_ERROR(visit_newest_mutations(
      target.store.get_file_system(), target.store.get_directory(), inputs, read_pacing, nullptr,
      [&](Mutation mutation) {
        return is_base && mutation.get_record().is_tombstone() ? Status() : writer.add(mutation);
      }));
  return writer.finish();
}

Result<std::unique_ptr<StateTable>> load_state_table(FileSystem& file_system,
                                                     const std::string& directory,
                                                     const Manifest& manifest,
                                                     const IoPacing& pacing,
                                                     TaskRunnerFactory* runner_factory) {
  return update_state_table(std::make_unique<StateTable>(), 0, file_system, directory, manifest,
                            pacing, runner_factory);
}

Result<std::unique_ptr<StateTable>> update_state_table(
    std::unique_ptr<StateTable> table, size_t applied_file_count, FileSystem& file_system,
    const std::string& directory, const Manifest& manifest, const IoPacing& pacing,
    TaskRunnerFactory* runner_factory) {
  const auto files = std::span(manifest.state_files).subspan(applied_file_count);
  std::optional<ChunkSupply> supply;
  std::unique_ptr<TaskRunner> read_ahead_runner;
  if (runner_factory != nullptr && sum_file_sizes(files) > MemoryChunk::kBytes) {
    supply.emplace(*runner_factory);
    read_ahead_runner = runner_factory->create_runner("load-read", TaskPriority::kLatencySensitive);
  }
  // In hash order, the table is filled one segment at a time, within the cache.
  CIDREL_RETURN_IF_ERROR(visit_newest_mutations(
      file_system, directory, files, pacing, read_ahead_runner.get(), [&](Mutation mutation) {
        if (supply && table->get_arena().needs_spare_chunk()) {
          table->get_arena().set_spare_chunk(supply->take_chunk());
        }
        table->apply(mutation, nullptr);
        return Status();
      }));
  if (table->get_hash() != manifest.summary.table_hash) {
    return make_system_error(EBADMSG, "the state files in {} do not match the manifest's hash",
                             directory);
  }
  return table;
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
