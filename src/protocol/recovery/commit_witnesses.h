#pragma once

#include <array>
#include <memory>
#include <optional>
#include <string>

#include "protocol/tracker/replica_context.h"

namespace cidrel {

// What the archive says about the log `log_id`.
struct ArchiveEvidence {
  LogId log_id;
  bool is_awaited = false;  // The archive may still answer in time.
  // Its last position, until this replica's entry there has been found equal. Otherwise 0.
  Position unmatched_position;
  bool has_other_entry = false;  // At `unmatched_position`.
};

enum class ArchiveRequest : uint8_t {
  kNone,
  kCompare,  // More disks may have been rolled back than the protocol tolerates.
  kDismiss,  // This replica rejoins a serving majority, whose members have made that decision.
};

// Compares a leader's log with what a learner or the archive knows to be committed under the same
// LogId. Only a rollback of the voters' disks makes them differ. A witness that does not answer
// changes nothing. See journal/commit-witnesses.md.
class CommitWitnesses {
 public:
  explicit CommitWitnesses(const ReplicaContext& context) : context_(context) {}

  void set_archive_evidence(const ArchiveEvidence& evidence) { archive_ = evidence; }
  bool is_archive_awaited() const { return archive_.is_awaited; }
  // For a voter. Returns each kCompare once.
  ArchiveRequest poll_archive_request();
  // See ReplicaStatus::missing_archived_position. It needs no leader.
  Position find_missing_archived_position() const;
  void record_learner_commit(MemberSlot learner, const LearnerCommit& commit);
  // The following calls are for the leader. Call reset_role() when its role ends.
  // Call it at the start of the role, and after record_learner_commit().
  void compare_learner_commits();
  // Call it every few milliseconds. Returns the reason once the log is proven to lack a commit.
  std::optional<std::string> find_missing_commit();
  // Whether the log may lack one. The leader must then send no result, and complete no recovery.
  bool is_log_disputed() const {
    return learner_conflict_ || archive_.is_awaited ||
           (archive_.log_id == context_.get_log_id() && archive_.unmatched_position != Position());
  }
  void reset_role();

 private:
  // A witness's commit preceded `time`. So a leader that was still current then had it.
  struct Observation {
    MonotonicTime time;
    LogIndex index;
  };

  struct LearnerEvidence {
    LogId log_id;
    LearnerCommit commit;
    // Set once the entry at that index is read from this replica's disk, and true if it differs.
    std::shared_ptr<bool> has_other_stored_entry;
  };

  bool has_peer_begun_recovery();
  bool contradicts_log(LearnerEvidence& evidence) const;
  bool has_led_since(MonotonicTime time) const;

  const ReplicaContext& context_;
  ArchiveEvidence archive_;
  bool lacks_confirmed_majority_ = false;  // While some disk is unconfirmed.
  bool has_taken_part_ = false;            // With a confirmed disk.
  // The boot nonce of each peer's process that has taken part and has yet to begin a recovery.
  std::array<uint64_t, kMaxReplicas> participant_nonces_{};
  // Followers keep them too, or a successor could let the previous leader recover at once.
  std::array<LearnerEvidence, kMaxMembers> learners_{};
  std::optional<Observation> learner_conflict_;     // With the learner's commit point.
  std::optional<Observation> archive_observation_;  // With this log's last index.
};

// For a learner, also one that has diverged. Sends a LearnerCommit to the voters, if one is due.
void report_learner_commit(ReplicaContext& context);

}  // namespace cidrel
