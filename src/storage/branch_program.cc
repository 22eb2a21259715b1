#include "storage/branch_program.h"

namespace cidrel {
namespace {

constexpr int kProgramShift = 64 - kProgramFingerprintBits;

}  // namespace

uint64_t make_view_tag(uint64_t log_hash, ProgramFingerprint program) {
  if (program == kBuiltinProgram) return log_hash | 1;
  return program << kProgramShift | (log_hash & ((uint64_t{1} << kProgramShift) - 2));
}

ProgramFingerprint get_branch_program(const LogBranch& branch) {
  return branch.view_tag % 2 == 1 ? kBuiltinProgram : branch.view_tag >> kProgramShift;
}

Status check_branch_programs(const ProgramIdentity& identity, const LogBranches& branches,
                             PositionRange range) {
  for (const LogBranch& branch : branches.elements) {
    const Position position = std::max(branch.first_position, range.first);
    const ProgramFingerprint program = get_branch_program(branches.find_branch(position));
    if (!range.contains(position) || program == kBuiltinProgram ||
        identity.accepts_program(program)) {
      continue;
    }
    return identity.make_foreign_program_error(fmt::format("the write at position {}", position),
                                               program);
  }
  return {};
}

}  // namespace cidrel
