#include "state/program_identity.h"

#include <algorithm>
#include <charconv>

#include "base/hash.h"
#include "protocol/types/batch_group.h"
#include "state/command_table.h"

namespace cidrel {
namespace {

constexpr std::string_view kBuiltinName = "builtin";
constexpr size_t kFingerprintDigits = kProgramFingerprintBits / 4;
constexpr int kCodeBits =
    32;  // The higher bits of a fingerprint depend on the commands of version 1.

ProgramFingerprint compute_program_fingerprint(const StateMachine& state_machine) {
  const std::optional<uint64_t> code_checksum = state_machine.compute_code_checksum();
  if (!code_checksum) return kBuiltinProgram;
  const uint64_t command_bits =
      compute_command_fingerprint(state_machine, 1) >> (64 - (kProgramFingerprintBits - kCodeBits));
  const auto code_bits = static_cast<uint32_t>(compute_checksum(encode_values(*code_checksum)));
  return command_bits << kCodeBits | std::max(code_bits, 1U);
}

void write_declaration(const CommandSpec& command, uint32_t execution_version, ByteWriter& writer) {
  if (command.min_execution_version > execution_version) return;
  writer.write(command.opcode, command.name, command.kind, command.max_reply_bytes);
  for (const ArgumentSpec& argument : command.arguments) {
    if (argument.min_execution_version > execution_version) continue;
    writer.write(argument.type, argument.minimum, argument.maximum, argument.keyword);
    if (argument.type == ArgumentType::kList) writer.write(argument.max_count);
  }
  for (const CommandSpec& operation : command.operations)
    write_declaration(operation, execution_version, writer);
}

}  // namespace

uint64_t compute_command_fingerprint(const StateMachine& state_machine,
                                     uint32_t execution_version) {
  const CommandTable table(state_machine);
  Bytes declarations;
  ByteWriter writer(declarations);
  for (const CommandSpec& command : table.get_commands())
    write_declaration(command, execution_version, writer);
  for (const std::string_view status : table.get_status_names()) writer.write(status);
  return compute_checksum(declarations);
}

std::string format_program(ProgramFingerprint program) {
  return program == kBuiltinProgram ? std::string(kBuiltinName)
                                    : fmt::format("{:0{}x}", program, kFingerprintDigits);
}

Result<std::vector<ProgramFingerprint>> parse_programs(std::string_view text) {
  std::vector<ProgramFingerprint> programs;
  while (!text.empty()) {
    const std::string_view word = text.substr(0, text.find_first_of(" ,"));
    text.remove_prefix(std::min(word.size() + 1, text.size()));
    if (word.empty()) continue;
    ProgramFingerprint& program = programs.emplace_back(kBuiltinProgram);
    if (word == kBuiltinName) continue;
    if (word.size() != kFingerprintDigits ||
        std::from_chars(word.begin(), word.end(), program, 16).ptr != word.end()) {
      return make_error("expected {:?} or the {} hexadecimal digits from `--version`, got {:?}",
                        kBuiltinName, kFingerprintDigits, word);
    }
  }
  return programs;
}

ProgramIdentity::ProgramIdentity(const StateMachine& state_machine,
                                 std::string_view compatible_programs)
    : own_program_(compute_program_fingerprint(state_machine)), logged_program_(own_program_) {
  Result<std::vector<ProgramFingerprint>> programs = parse_programs(compatible_programs);
  CIDREL_ASSERT(programs.is_ok(), "compatible_programs is {:?}", compatible_programs);
  if (std::ranges::count(*programs, own_program_) == 0) return;
  accepted_programs_ = *std::move(programs);
  // The declaration says nothing about a command that the other program lacks.
  logged_program_ = *std::ranges::find_if(accepted_programs_, [&](ProgramFingerprint program) {
    return (program == kBuiltinProgram) == (own_program_ == kBuiltinProgram) &&
           program >> kCodeBits == own_program_ >> kCodeBits;
  });
}

bool ProgramIdentity::accepts_program(ProgramFingerprint program) const {
  return program == own_program_ || std::ranges::count(accepted_programs_, program) > 0;
}

std::optional<ProgramFingerprint> ProgramIdentity::find_foreign_program(ByteView payload) const {
  const auto find_in_batch = [&](ByteView batch) {
    const std::optional<ProgramFingerprint> program = find_batch_program(batch);
    return program && !accepts_program(*program) ? program : std::nullopt;
  };
  if (!is_batch_group(payload)) return find_in_batch(payload);
  ByteReader reader(payload.substr(sizeof(kBatchGroupMarker)));
  while (!reader.get_remainder().empty()) {
    if (const auto program = find_in_batch(reader.read_raw(reader.read_varint()))) return program;
  }
  return std::nullopt;
}

Error ProgramIdentity::make_foreign_program_error(std::string_view subject,
                                                  ProgramFingerprint program) const {
  std::vector<ProgramFingerprint> programs = accepted_programs_;
  if (programs.empty()) programs.push_back(own_program_);
  programs.push_back(program);  // Last, so that the logged program stays that of the peers.
  std::vector<std::string> names(programs.size());
  std::ranges::transform(programs, names.begin(), format_program);
  return make_error(
      "{0} was logged by program {1}, but this is program {2}, which could give it another reply "
      "or effect; start the program that wrote the log, or, if this one executes every command of "
      "{1} identically, set {3} = \"{4}\"",
      subject, format_program(program), format_program(own_program_), kCompatibleProgramsKey,
      fmt::join(names, " "));
}

}  // namespace cidrel
