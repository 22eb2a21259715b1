#pragma once

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "state/state_table.h"
#include "storage/checkpoint/checkpoint_store.h"
#include "storage/checkpoint/mutation_buffer.h"

// The state is the result of applying a checkpoint's state files (see state_file_format.h) from the
// oldest to the newest.
//
// The functions block. They hold one read buffer per input, whatever the size of the files.

namespace cidrel {

struct StateFileTarget {
  CheckpointStore& store;
  uint64_t block_bytes = 0;
};

// `expected_bytes` estimates the file's size, to choose a spare file to overwrite.
Result<CheckpointFile> write_state_file(const MutationBuffer& buffer, const StateFileTarget& target,
                                        uint64_t expected_bytes = 0);

// `inputs` are consecutive, oldest first. `is_base` says that no older file exists, so that
// tombstones can be dropped. `check_size` may be empty. It gets the output's size so far, and its
// Error ends the merge.
Result<CheckpointFile> merge_state_files(std::span<const CheckpointFile> inputs, bool is_base,
                                         const StateFileTarget& target,
                                         const std::function<Status(uint64_t)>& check_size = {});

// Fails with EBADMSG unless the result has the manifest's table hash. With `runner_factory` a large
// table loads in parallel, in at least `min_part_count` ranges of hashes. Its runners get no
// completions, so any thread may pass it.
Result<std::unique_ptr<StateTable>> load_state_table(FileSystem& file_system,
                                                     const std::string& directory,
                                                     const Manifest& manifest,
                                                     TaskRunnerFactory* runner_factory = nullptr,
                                                     size_t min_part_count = 1);
// The same from `table`, which is the state at any index from the end of the manifest's first
// `applied_file_count` state files to the manifest's own. Reads only the other files.
Result<std::unique_ptr<StateTable>> update_state_table(std::unique_ptr<StateTable> table,
                                                       size_t applied_file_count,
                                                       FileSystem& file_system,
                                                       const std::string& directory,
                                                       const Manifest& manifest);

// Opens a file of a checkpoint, and fails with EBADMSG unless its trailer has the expected digest.
Result<BlockFileReader> open_checkpoint_file(FileSystem& file_system, const std::string& directory,
                                             const CheckpointFile& file, const BlockFormat& format);

// Tells whether `error`, from reading a checkpoint, means that a file is damaged or missing.
bool indicates_damage(const Error& error);

}  // namespace cidrel
