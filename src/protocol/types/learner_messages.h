#pragma once

#include "protocol/types/replica_status.h"

// The only messages between a learner and the other members. Entries travel as log pages.

namespace cidrel {

// The receiver answers at once, and keeps no state.
struct LearnerRequest {
  uint64_t boot_nonce = 0;
  MonotonicTime sent;
  CIDREL_FIELDS(boot_nonce, sent)
};

// The fields are those of Heartbeat.
struct LearnerReply {
  LearnerRequest request;
  bool is_normal = false;  // False too while the voter suspects its leader.
  bool is_leading = false;
  LogLineage lineage;
  View commit_view;
  LogIndex checkpoint_index;
  LogIndex stored_index;
  Position commit_position;
  CIDREL_FIELDS(request, is_normal, is_leading, lineage, commit_view, checkpoint_index,
                stored_index, commit_position)
};

}  // namespace cidrel
