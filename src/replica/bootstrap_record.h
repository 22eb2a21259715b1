#pragma once

#include "config/cluster_settings.h"
#include "disk/file_system.h"

namespace cidrel {

inline constexpr std::string_view kBootstrapRecordFileName = "settings";
// Release 0.1.0 recorded only the state machine's name, in this file.
inline constexpr std::string_view kStateMachineFileName = "state-machine";

// Keeps the permanent ClusterSettings in a data directory, so that they hold even if the
// configuration is wrong on every replica. It also keeps the arguments of each opcode that a
// program has had, because they determine how the log's commands are encoded.
//
// A directory without an intact record gets one as soon as a majority has the same settings. A
// replica stores no command before that, and a first start with a wrong file records nothing.
class BootstrapRecord {
 public:
  // Fails if the directory's record contradicts `settings`. Blocks.
  static Result<BootstrapRecord> open(FileSystem& file_system, const std::string& directory,
                                      ClusterSettings settings, const StateMachine& state_machine,
                                      uint32_t replica_count);

  // For a directory with entries and no checkpoint, which may have been written under another
  // request ID key. The first start that finds a checkpoint records the key.
  void omit_request_id_key();
  // For this replica once it has opened its data, and before each message that passed the
  // AgreementGate. The call that completes a majority blocks while it writes a missing record.
  void record_agreeing_node(PeerId node) {
    if (is_write_pending_) [[unlikely]]
      write_if_agreed(node);
  }

 private:
  BootstrapRecord() = default;
  void write_if_agreed(PeerId node);

  FileSystem* file_system_ = nullptr;
  std::string path_;
  ClusterSettings stored_settings_;
  ClusterSettings new_settings_;
  uint32_t replica_count_ = 0;
  ReplicaMask agreeing_replicas_ = 0;
  bool is_write_pending_ = false;
};

}  // namespace cidrel
