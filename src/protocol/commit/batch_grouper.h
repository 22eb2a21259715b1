#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <vector>

#include "protocol/tracker/proxy_table.h"

namespace cidrel {

// The leader's half of forwarding. It joins the batches that were sent to the leader alone into
// batch groups (batch_group.h), and passes each one's results to its responder, the replica that
// answers the proxy. For the batches whose responder is the leader, it sends those answers.
class BatchGrouper {
 public:
  BatchGrouper(ReplicaContext& context, ProxyTable& proxies);

  // Returns false unless the batch is in a recent group. Otherwise repeats its result, if any.
  bool answer_if_known(BatchId id);
  void add_batch(BatchId id, ReplicaIndex responder, ByteView payload);
  bool has_open_group() const { return !open_payload_.empty(); }
  bool is_open_group_full() const;
  // The caller accepts the returned entry into the log.
  BatchPointer close_group();
  // Call for each entry that the leader appends. Returns whether it is a group.
  bool record_entry(BatchId id, LogIndex index);

  void collect_results(LogIndex executed_index);
  // Sends the collected results whose responders are followers.
  void send_results();
  // Answers the committed batches, and flushes the proxy table.
  void answer_committed_batches();
  // Sends a proxy its results before their commit, so that it can count acknowledgements itself.
  void answer_uncommitted_batches(uint64_t proxy_incarnation);

 private:
  struct Member {
    BatchId id;
    ReplicaIndex responder = 0;
    bool is_answered = false;
    ByteView results;
  };
  struct Group {
    LogIndex index;  // 0 until it is in the log.
    std::vector<Member> members;
    Bytes results;
  };
  struct MemberLocation {
    uint64_t group_sequence = 0;
    size_t member_index = 0;
  };

  Group& get_group(uint64_t sequence) { return groups_[sequence - first_sequence_]; }
  uint64_t get_end_sequence() const { return first_sequence_ + groups_.size(); }
  void answer_member(const Group& group, Member& member);

  ReplicaContext& context_;
  ProxyTable& proxies_;
  const uint64_t incarnation_;  // Of the groups' batch IDs.
  Bytes open_payload_;
  std::deque<Group> groups_;
  uint64_t result_bytes_ = 0;  // Of `groups_`.
  absl::btree_map<BatchId, MemberLocation> locations_;
  // Sequences of groups, in ascending order.
  uint64_t first_sequence_ = 1;
  uint64_t first_uncommitted_sequence_ = 1;
  uint64_t first_unexecuted_sequence_ = 1;
  uint64_t first_unsent_sequence_ = 1;
  GroupResults message_;  // Reused.
};

}  // namespace cidrel
