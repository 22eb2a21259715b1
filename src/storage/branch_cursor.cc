#include "storage/branch_cursor.h"

#include "protocol/types/batch_group.h"
#include "protocol/types/quorum.h"
#include "state/batch.h"

namespace cidrel {
namespace {

ByteView get_first_batch(ByteView payload) {
  if (!is_batch_group(payload)) return payload;
  ByteView member;
  ByteReader(payload.substr(sizeof(kBatchGroupMarker))).read(member);
  return member;
}

}  // namespace

bool is_legacy_payload(ByteView payload) {
  const ByteView batch = get_first_batch(payload);
  return !batch.empty() && static_cast<uint8_t>(batch.front()) < kOldestBranchingBatchVersion;
}

std::optional<LogBranch> BranchCursor::add_entry(const LogPoint& point, ByteView payload,
                                                 Position first_position) {
  const View view = point.key.view;
  const ByteView batch = get_first_batch(payload);
  const ProgramFingerprint program = find_batch_program(batch).value_or(program_);
  // Replicas replay different parts of an earlier release's log, so its batches begin no branch. An
  // offline replay has no keys, and keeps the branches of its source.
  if ((view_ == view && program_ == program) || batch.empty() || is_legacy_payload(payload) ||
      point.key == OrderKey())
    return std::nullopt;
  if (!view_ || get_epoch(*view_) != get_epoch(view)) log_tag_ = point.hash.low | 1;
  view_ = view;
  program_ = program;
  return LogBranch{first_position, log_tag_, make_view_tag(point.hash.low, program)};
}

}  // namespace cidrel
