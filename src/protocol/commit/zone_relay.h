#pragma once

#include <deque>
#include <vector>

#include "protocol/client/submitter.h"
#include "protocol/commit/zone_multicaster.h"
#include "protocol/tracker/proxy_table.h"

namespace cidrel {

// Joins the batches of nearby proxies into batch groups (batch_group.h), submits each group as a
// proxy would, and answers its members once it has committed (journal/zone-relays.md).
//
// A relay lives within one view and one log of a normal replica, so its answers belong to the view
// that the replica's replies name. Its state may be lost at any time: the proxies then resend.
class ZoneRelay final : private CommitListener {
 public:
  // `sender` also delivers to this replica. `incarnation` is unique, like that of a proxy.
  ZoneRelay(ReplicaContext& context, ProxyTable& proxies, MessageSender& sender,
            uint64_t incarnation);

  void handle_submit(const Submit& submit);
  // `reply` names this replica's log.
  void handle_reply(ReplicaIndex source, Reply& reply);
  // Submits the groups that are due.
  void submit_groups();
  // Sends the queued answers, and resends what is overdue.
  void poll();
  // Makes the proxies resend their unanswered batches. Only destruction may follow.
  void abandon_groups();

  // False if another relay would commit sooner, because this one has no good link to the leader.
  bool is_usable() const;
  bool is_busy() const;

 private:
  struct Member {
    BatchId id;
    ByteView results;
  };
  struct Group {
    enum class State : uint8_t { kUnsubmitted, kSubmitted, kCommitted, kAbandoned };

    State state = State::kUnsubmitted;
    MonotonicTime open_time;
    std::vector<Member> members;
    Bytes bytes;  // The payload until it is submitted, and the results once it has committed.
    BatchResult commit;  // The fields that all members' answers share.
  };

  void handle_commit(uint64_t sequence, ByteView results, CommitPath path) override;

  // Groups are numbered as Submitter::submit() numbers them.
  Group& get_group(uint64_t sequence) { return groups_[sequence - first_sequence_]; }
  uint64_t get_end_sequence() const { return first_sequence_ + groups_.size(); }
  static bool is_full(const Group& group);
  Duration get_group_interval(const SubmitLoad& load) const;
  // Returns false unless the batch is in a recent group. Otherwise repeats its answer, if any.
  bool answer_if_known(BatchId id);
  void answer_member(const Group& group, const Member& member);
  void abandon_group(uint64_t sequence);
  void drop_old_groups();

  ReplicaContext& context_;
  ProxyTable& proxies_;
  const LogId log_id_;
  const MonotonicTime start_time_;
  ZoneMulticaster multicaster_;
  Submitter submitter_;
  std::deque<Group> groups_;
  uint64_t first_sequence_ = 1;
  uint64_t first_pending_sequence_ = 1;
  uint64_t first_unsubmitted_sequence_ = 1;
  uint64_t unsubmitted_bytes_ = 0;
  uint64_t result_bytes_ = 0;
};

}  // namespace cidrel
