#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "protocol/types/membership.h"
#include "state/batch.h"
#include "state/state_machine.h"

namespace cidrel {

inline constexpr std::string_view kCompatibleProgramsKey = "state_machine.compatible_programs";

// Nodes of release 0.4.0 must agree on the logged program, and keep theirs at every version.
inline constexpr uint32_t kVersionedProgramClusterVersion = 3;

// Covers what decides how a logged command and its reply are decoded.
// Declarations of a later version than `execution_version` do not count.
uint64_t compute_command_fingerprint(const StateMachine& state_machine,
                                     uint32_t execution_version = UINT32_MAX);

// Returns "builtin", or ten hexadecimal digits.
std::string format_program(ProgramFingerprint program);
// `text` is a value of kCompatibleProgramsKey: formatted fingerprints between spaces or commas.
Result<std::vector<ProgramFingerprint>> parse_programs(std::string_view text);

// Decides which programs' writes this process may execute (journal/program-identity.md).
class ProgramIdentity {
 public:
  // `compatible_programs` must pass parse_programs(). It applies only if it lists this program, so
  // that it never covers a later build. Blocks while it reads the executable.
  explicit ProgramIdentity(const StateMachine& state_machine,
                           std::string_view compatible_programs = {});

  ProgramFingerprint get_own_program() const { return own_program_; }
  // What this process logs and announces under `versions`: the first compatible program that has
  // every command of that execution version. Before kVersionedProgramClusterVersion, the commands
  // of execution version 1 suffice.
  ProgramFingerprint get_logged_program(const Versions& versions = {}) const;
  bool accepts_program(ProgramFingerprint program) const;
  // Returns a program that is not accepted, and has logged `payload` or a batch of that group.
  std::optional<ProgramFingerprint> find_foreign_program(ByteView payload) const;
  // `subject` describes an entry that `program` has logged.
  Error make_foreign_program_error(std::string_view subject, ProgramFingerprint program) const;

 private:
  ProgramFingerprint own_program_;
  std::vector<uint64_t> command_bits_;  // Of the declarations through each execution version.
  uint32_t first_extension_version_ = UINT32_MAX;  // Of StateMachine::is_extension_write().
  std::vector<ProgramFingerprint> accepted_programs_;
};

}  // namespace cidrel
