// A stand-in for the next release, for tests/cluster/test_rolling_upgrade.py. It has a further
// cluster version with a message and a write-ahead log record, and a further execution version with
// a command and a kind of state record.

#include "base/logging.h"
#include "cli/cli.h"
#include "config/release.h"
#include "ledger/ledger.h"
#include "next_formats.h"
#include "protocol/log/wal_records.h"
#include "protocol/types/messages.h"
#include "state/command_table.h"

namespace cidrel {
namespace {

constexpr uint32_t kNextClusterVersion = kMaxClusterVersion + 1;
constexpr uint8_t kNextMessageVersion = kMessageVersion + 1;
constexpr uint8_t kNextRecordVersion = kWalRecordVersion + 1;
constexpr Duration kEmitInterval = 50ms;

class NextLedger final : public Ledger {
 public:
  std::vector<CommandSpec> list_commands() const override {
    const Ledger ledger;
    std::vector<CommandSpec> commands = ledger.list_commands();
    commands.push_back(
        {.opcode = kFirstExtensionOpcode,
         .name = "NEXT.COUNT",
         .kind = CommandKind::kWrite,
         .summary = "Counts its own executions.",
         .min_execution_version = CommandTable(ledger).get_max_execution_version() + 1});
    return commands;
  }

  // Like the ledger of every release.
  std::optional<uint64_t> compute_code_checksum() const override { return std::nullopt; }

 protected:
  void apply_extension_write(const ParsedCommand& /*command*/, StateWriter& state,
                             ReplyWriter& reply) const override {
    const Bytes key(kMaxAccountNameBytes + 1, 'n');
    const int64_t count = decode_value<int64_t>(state.find(key).value_or("")).value_or(0) + 1;
    state.put(key, encode_values(count));
    reply.add_status(kStatusOk);
    reply.add_integer(count);
  }
};

}  // namespace

void emit_next_formats(MonotonicTime now, const Versions& versions, PeerId peer,
                       MessageSender& sender, WriteAheadLog& wal) {
  static MonotonicTime next_time;
  if (versions.cluster < kNextClusterVersion || now < next_time) return;
  next_time = now + kEmitInterval;
  sender.send(peer, encode_values(kNextMessageVersion));
  wal.append(encode_values(kNextRecordVersion), "");
}

bool handle_next_message(ByteView bytes) {
  static bool is_logged = false;
  if (!bytes.starts_with(static_cast<char>(kNextMessageVersion))) return false;
  if (!std::exchange(is_logged, true))
    log_event(LogLevel::kInfo, "next_message_received", "version {}", kNextMessageVersion);
  return true;
}

bool replay_next_record(ByteView bytes) {
  static bool is_logged = false;
  if (!bytes.starts_with(static_cast<char>(kNextRecordVersion))) return false;
  if (!std::exchange(is_logged, true))
    log_event(LogLevel::kInfo, "next_record_replayed", "version {}", kNextRecordVersion);
  return true;
}

// These two precede the libraries, so the linker does not extract config/release.cc.
std::string_view get_release_name() { return "next"; }

Versions get_supported_versions(const StateMachine& state_machine) {
  return {kNextClusterVersion, CommandTable(state_machine).get_max_execution_version()};
}

}  // namespace cidrel

int main(int argc, char** argv) { return cidrel::run_cli(argc, argv, cidrel::NextLedger()); }
