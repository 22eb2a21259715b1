// The ledger with one more command, which pays out whatever an account has available. It keeps
// the ledger's name, so it opens the data of `cidrel`.

#include "cli/cli.h"
#include "ledger/ledger.h"

namespace {

using namespace cidrel;

constexpr Opcode kSweep = Ledger::kFirstExtensionOpcode;

class PayoutLedger final : public Ledger {
 public:
  std::vector<CommandSpec> list_commands() const override {
    std::vector<CommandSpec> commands = Ledger::list_commands();
    commands.push_back({kSweep,
                        "PAYOUT.SWEEP",
                        CommandKind::kWrite,
                        "Transfers the available balance.",
                        {{"from", ArgumentType::kBytes, 1, kMaxAccountNameBytes},
                         {"to", ArgumentType::kBytes, 1, kMaxAccountNameBytes}}});
    return commands;
  }

  Status validate_command(const ParsedCommand& command) const override {
    if (command.spec->opcode == kSweep &&
        command.arguments[0].bytes == command.arguments[1].bytes) {
      return make_error("from and to must be different accounts");
    }
    return Ledger::validate_command(command);
  }

 protected:
  void apply_extension_write(const ParsedCommand& command, StateWriter& state,
                             ReplyWriter& reply) const override {
    const ByteView from = command.arguments[0].bytes;
    apply_transfer(state, from, command.arguments[1].bytes, get_available_balance(state, from),
                   reply);
  }
};

}  // namespace

int main(int argc, char** argv) { return run_cli(argc, argv, PayoutLedger()); }
