#pragma once

#include "cli/member_survey.h"

// `cidrel accept-loss` keeps the entries that a member holds after a gap, if the kept log fills it.

namespace cidrel {

struct KeptGapEntries {
  std::string holder_name;
  LogIndex last_index;
  uint64_t page_count = 0;  // That the source has received, for the request of "accept_loss".
};

// Returns the longest such entries, or nothing. With `is_confirmed`, it copies all of them into the
// memory of `source`, whose status is `kept`. No member stores or drops anything.
// Fails if a log has changed since the survey, or a member has stopped.
Result<std::optional<KeptGapEntries>> copy_gap_entries(const MemberSurvey& survey,
                                                       const NodeConfig& source,
                                                       const ReplicaStatus& kept,
                                                       bool is_confirmed);

}  // namespace cidrel
