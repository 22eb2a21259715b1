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

// The learner's commit point, which outlives a rollback of the voters' disks. It is sent while no
// leader is known to have stored it. Release 0.4.0 drops this message.
struct LearnerCommit {
  LogPoint point;
  View view;  // One in which it was known to be committed.
  bool has_diverged = false;
  CIDREL_FIELDS(point, view, has_diverged)
};

// A normal voter answers with the digest that its heartbeat number `sequence` would have. Release
// 0.4.0 drops this message.
struct DigestRequest {
  uint64_t sequence = 0;
  CIDREL_FIELDS(sequence)
};

struct DigestReply {
  StateDigest digest;
  CIDREL_FIELDS(digest)
};

}  // namespace cidrel
