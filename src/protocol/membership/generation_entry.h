#pragma once

#include "protocol/log/wal_replay.h"
#include "protocol/types/membership.h"

namespace cidrel {

// What a member does in a generation.
enum class MemberRole : uint8_t {
  // Its log belongs to a later generation, whose Membership it must learn before it acts.
  kSuspended,
  kLearner,
  kPendingVoter,   // A learner until it holds the log through the seal.
  kVoter,          // It starts as after a restart.
  kEnteringVoter,  // It has just entered, and cannot have acted in the generation before.
};

// Moves a replica's durable state into a generation, between two Replica objects. The records that
// it appends precede all that the next Replica's votes and logs wait for.
class GenerationEntry {
 public:
  struct Parameters {
    std::string_view name;
    EntryTokens tokens;
    bool trusts_rebooted_disks = false;
  };

  // `membership` is already durable, so a restart repeats an interrupted entry.
  GenerationEntry(const Membership& membership, RestoredReplica& replica, WriteAheadLog& wal)
      : membership_(membership), replica_(replica), metadata_(replica.metadata), wal_(wal) {}

  // Idempotent.
  MemberRole assume_role(const Parameters& parameters);

 private:
  bool has_entered() const;
  ReplicaLog& open_log();
  void commit_held_seal();
  void leave_previous_generation(DiskState disk_state);
  void write_metadata();

  const Membership& membership_;
  RestoredReplica& replica_;
  Metadata& metadata_;
  WriteAheadLog& wal_;
};

// Returns `replica` to the last view that its committed entries need. It has acted in no later one,
// or else it has no entry, and becomes an empty disk.
void rewind_view(RestoredReplica& replica);
// Whether `log`, of `lineage`, has the seal among the entries that it committed in `commit_view`.
bool holds_seal(const Membership& membership, const LogLineage& lineage, const ReplicaLog& log,
                View commit_view);
// Returns the tokens with which `voter` enters `membership`. Where it issued none, the seal's hash
// stands in, so that the voter can take them over later.
EntryTokens get_entry_tokens(const Membership& membership, const Member& voter);
// For a proposed voter that has issued no tokens. A running one may issue its earlier ones again.
inline void mark_voter_absent(Member& voter) { voter.tokens.boot_id = 0; }
// For each voter of both generations that is marked absent, names its newest disk in
// `next`. The tokens of an earlier seal may be those of a disk that has been replaced since.
void name_disks_of_absent_voters(const Membership& current, const IncarnationVector& incarnations,
                                 Membership& next);
// Whether `next` names the disk that has `incarnation` as the voter `name` of `current`. Only that
// disk may take the seal's tokens over. Tokens that a disk has issued pass to no other.
bool is_disk_named(const Membership& current, const std::string& name, uint64_t incarnation,
                   const Membership& next);

}  // namespace cidrel
