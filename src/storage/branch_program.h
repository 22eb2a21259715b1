#pragma once

#include "history/types/log_branches.h"
#include "state/program_identity.h"

// The history, backups and the archive record the program of their writes in LogBranch::view_tag.
// An even tag other than 0 has a custom program's fingerprint in its highest bits. An odd one is a
// log hash alone: the built-in ledger or release 0.3.0 has written the branch.

namespace cidrel {

uint64_t make_view_tag(uint64_t log_hash, ProgramFingerprint program);
// Returns kBuiltinProgram if `branch` records no program.
ProgramFingerprint get_branch_program(const LogBranch& branch);
// Fails if `identity` does not accept the recorded program of a position in `range`.
Status check_branch_programs(const ProgramIdentity& identity, const LogBranches& branches,
                             PositionRange range);

}  // namespace cidrel
