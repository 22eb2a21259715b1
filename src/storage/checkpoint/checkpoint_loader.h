#pragma once

#include <memory>
#include <string>

#include "state/key_hasher.h"
#include "state/state_machine.h"
#include "storage/checkpoint/state_file.h"

// Blocking functions that read a checkpoint directory without changing it.

namespace cidrel {

// What a checkpoint must have been written with, for its state to be usable.
struct StateIdentity {
  std::string state_machine_name;
  uint64_t key_fingerprint = 0;
  std::vector<ArgumentLayout> argument_layouts;

  static StateIdentity create(const StateMachine& state_machine, const KeyHasher& hasher) {
    return {std::string(state_machine.get_name()), hasher.get_key_fingerprint(),
            list_argument_layouts(state_machine)};
  }
  // Fails with EPROTO if `manifest` belongs to another state machine or request ID key, or if an
  // opcode had other argument types.
  Status check_manifest(const Manifest& manifest) const;
  // Returns Manifest::argument_layouts for a state that has reached `execution_version`.
  std::vector<ArgumentLayout> list_enabled_layouts(uint32_t execution_version) const;
};

// The highest execution version that the state has reached, or 1 if `manifest` records none.
uint32_t get_execution_version(const Manifest& manifest);

// Checks every byte of `file` against its digest.
Status verify_checkpoint_file(FileSystem& file_system, const std::string& directory,
                              const CheckpointFile& file);

// Checks the trailer of each of `files`, and the content of the smallest ones, up to
// `max_content_bytes` in all. Returns those that fail.
std::vector<std::pair<CheckpointFile, Error>> find_damaged_files(FileSystem& file_system,
                                                                 const std::string& directory,
                                                                 std::vector<CheckpointFile> files,
                                                                 uint64_t max_content_bytes);

struct LoadedCheckpoint {
  std::optional<Manifest> manifest;  // Nothing if the directory has none: the empty state.
  std::unique_ptr<StateTable> table;
};

// See indicates_damage() for the meaning of an error. Without `identity`, any manifest is accepted.
Result<LoadedCheckpoint> load_checkpoint(FileSystem& file_system, const std::string& directory,
                                         const std::optional<StateIdentity>& identity,
                                         uint64_t max_dedup_content_bytes,
                                         TaskRunnerFactory* runner_factory = nullptr);

}  // namespace cidrel
