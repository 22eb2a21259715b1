#pragma once

#include <optional>

#include "base/log_point.h"
#include "storage/branch_program.h"

namespace cidrel {

// Whether a release before 0.3.0 has logged the batch or group.
bool is_legacy_payload(ByteView payload);

// Derives the branches of a log from its entries that have writes. A copy can follow uncommitted
// entries.
class BranchCursor {
 public:
  BranchCursor() = default;
  BranchCursor(std::optional<View> view, const LogBranch& last_branch)
      : view_(view), program_(get_branch_program(last_branch)), log_tag_(last_branch.log_tag) {}

  std::optional<View> get_view() const { return view_; }  // See Manifest::branch_view.
  // Returns the branch that the entry at `point` begins, if any. Its first write is at
  // `first_position`.
  std::optional<LogBranch> add_entry(const LogPoint& point, ByteView payload,
                                     Position first_position);

 private:
  // Of the last branch.
  std::optional<View> view_;
  ProgramFingerprint program_ = kBuiltinProgram;
  uint64_t log_tag_ = 0;
};

}  // namespace cidrel
