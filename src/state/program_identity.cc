#include "state/program_identity.h"

#include <algorithm>
#include <charconv>
#include <span>

#include "base/hash.h"
#include "protocol/types/batch_group.h"
#include "state/command_table.h"

namespace cidrel {
namespace {

constexpr std::string_view kBuiltinName = "builtin";
constexpr size_t kFingerprintDigits = kProgramFingerprintBits / 4;
// The higher bits of a fingerprint depend on all commands. With the library of release 0.4.0, they
// depend on those of execution version 1.
constexpr int kCodeBits = 32;

uint64_t compute_command_bits(const StateMachine& state_machine, uint32_t execution_version) {
  return compute_command_fingerprint(state_machine, execution_version) >>
         (64 - (kProgramFingerprintBits - kCodeBits));
}

ProgramFingerprint compute_program_fingerprint(const StateMachine& state_machine) {
  const std::optional<uint64_t> code_checksum = state_machine.compute_code_checksum();
  if (!code_checksum) return kBuiltinProgram;
  const uint64_t command_bits = compute_command_bits(state_machine, UINT32_MAX);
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
    : own_program_(compute_program_fingerprint(state_machine)) {
  Result<std::vector<ProgramFingerprint>> programs = parse_programs(compatible_programs);
  CIDREL_ASSERT(programs.is_ok(), "compatible_programs is {:?}", compatible_programs);
  if (std::ranges::count(*programs, own_program_) == 0) return;
  accepted_programs_ = *std::move(programs);
  const CommandTable commands(state_machine);
  for (uint32_t version = 1; version <= commands.get_max_execution_version(); ++version)
    command_bits_.push_back(compute_command_bits(state_machine, version));
  for (const CommandSpec& spec : commands.get_commands()) {
    if (state_machine.is_extension_write(spec))
      first_extension_version_ = std::min(first_extension_version_, spec.min_execution_version);
  }
}

// The declaration says nothing about a command that the other program lacks.
ProgramFingerprint ProgramIdentity::get_logged_program(const Versions& versions) const {
  if (own_program_ == kBuiltinProgram || accepted_programs_.empty()) return own_program_;
  const auto find_program = [&](std::span<const uint64_t> command_bits) {
    return std::ranges::find_if(accepted_programs_, [&](ProgramFingerprint program) {
      return program != kBuiltinProgram &&
             std::ranges::count(command_bits, program >> kCodeBits) > 0;
    });
  };
  // The own program is listed, and has the last of `command_bits_`.
  if (versions.cluster < kVersionedProgramClusterVersion) return *find_program(command_bits_);
  const auto sufficient_bits =
      std::span(command_bits_)
          .subspan(std::clamp<size_t>(versions.execution, 1, command_bits_.size()) - 1);
  if (const auto program = find_program(sufficient_bits.first(1));
      program != accepted_programs_.end()) {
    return *program;
  }
  // An extension replaces the built-in ledger, and none of its own writes is enabled yet.
  if (accepts_program(kBuiltinProgram) && versions.execution < first_extension_version_)
    return kBuiltinProgram;
  return *find_program(sufficient_bits);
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
      "{1} identically, set {3} = \"{4}\" (for `export`, pass --compatible-programs)",
      subject, format_program(program), format_program(own_program_), kCompatibleProgramsKey,
      fmt::join(names, " "));
}

}  // namespace cidrel
