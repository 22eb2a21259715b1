#pragma once

#include <span>
#include <vector>

#include "proxy/batcher.h"
#include "proxy/connection_commands.h"
#include "proxy/log_reader.h"

namespace cidrel {

// Parses a connection's input for as long as it accepts commands, and routes each command.
class CommandDispatcher {
 public:
  CommandDispatcher(const CommandTable& commands, const CommandCatalog& catalog,
                    ConnectionTable& connections, ConnectionCommands& connection_commands,
                    Batcher& batcher, LogReader& log_reader);

  // Continues with the connection's buffered input followed by `new_input`, which may be empty.
  void process_input(MonotonicTime now, Connection& connection, ByteView new_input);
  // Newer commands are refused. Until a majority has answered, the version may be outdated.
  void set_execution_version(uint32_t version) { execution_version_ = version; }
  void confirm_execution_version() { is_execution_version_confirmed_ = true; }

 private:
  // Returns the number of bytes consumed.
  size_t dispatch_commands(MonotonicTime now, Connection& connection, ByteView input);
  // These three write an immediate reply to `writer`, or return the message of an ERR.
  Status dispatch_command(MonotonicTime now, Connection& connection, bool is_inline,
                          RespWriter& writer);
  Status dispatch_local_command(MonotonicTime now, Connection& connection, LocalCommand command,
                                bool is_inline, RespWriter& writer);
  Status queue_request(MonotonicTime now, Connection& connection, const CommandSpec& spec,
                       std::span<const ByteView> words, RespWriter& writer);
  // Returns false, after writing an error, if `canonical` needs a newer execution version.
  bool check_execution_version(ByteView canonical, RespWriter& writer) const;
  // A command that does not fit an empty batch would block the queue until its timeout.
  size_t compute_max_result_bytes(const CommandSpec& spec, ByteView canonical) const;
  Status check_batch_capacity(const CommandSpec& spec, size_t command_bytes) const;
  // Returns false, after writing NOPERM, unless the user may use every option and operation of
  // `canonical`.
  bool authorize_arguments(const Connection& connection, ByteView canonical,
                           RespWriter& writer) const;

  const CommandTable& commands_;
  const CommandCatalog& catalog_;
  ConnectionTable& connections_;
  ConnectionCommands& connection_commands_;
  Batcher& batcher_;
  LogReader& log_reader_;
  std::vector<ByteView> arguments_;
  Bytes immediate_reply_;
  uint32_t execution_version_ = UINT32_MAX;
  bool is_execution_version_confirmed_ = false;
};

}  // namespace cidrel
