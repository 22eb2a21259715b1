#include "protocol/commit/batch_grouper.h"

#include "base/assert.h"
#include "base/coverage.h"
#include "protocol/types/batch_group.h"

namespace cidrel {
namespace {

// Committed groups that are kept for proxies whose answer was lost. A later resend executes again.
// Their results also stay within half of `max_uncommitted_bytes`.
constexpr uint64_t kKeptGroupCount = 256;

}  // namespace

BatchGrouper::BatchGrouper(ReplicaContext& context, ProxyTable& proxies)
    : context_(context),
      proxies_(proxies),
      incarnation_(compute_checksum(
          encode_values(context.boot_nonce, context.get_view(), kBatchGroupMarker))) {}

bool BatchGrouper::answer_if_known(BatchId id) {
  const auto found = locations_.find(id);
  if (found == locations_.end()) return false;
  const auto [group_sequence, member_index] = found->second;
  if (group_sequence < first_unexecuted_sequence_) {
    CIDREL_PROBE("protocol.grouped_result_resent");
    Group& group = get_group(group_sequence);
    answer_member(group, group.members[member_index]);
  }
  return true;
}

void BatchGrouper::add_batch(BatchId id, ReplicaIndex responder, ByteView payload) {
  if (!has_open_group()) {
    open_payload_.push_back(kBatchGroupMarker);
    groups_.emplace_back().members.reserve(kTypicalGroupMembers);
  }
  std::vector<Member>& members = groups_.back().members;
  locations_.try_emplace(id, MemberLocation{get_end_sequence() - 1, members.size()});
  members.push_back({id, responder});
  ByteWriter(open_payload_).write(payload);
}

bool BatchGrouper::is_open_group_full() const {
  return open_payload_.size() >= kTargetGroupBytes ||
         groups_.back().members.size() == kMaxGroupMembers;
}

BatchPointer BatchGrouper::close_group() {
  if (groups_.back().members.size() > 1) CIDREL_PROBE("protocol.batches_grouped");
  BatchPointer batch = context_.pool->intern({incarnation_, get_end_sequence() - 1}, open_payload_);
  batch->skipped_replicas = static_cast<uint8_t>(context_.quorums.get_all_replicas());
  open_payload_.clear();
  return batch;
}

bool BatchGrouper::record_entry(BatchId id, LogIndex index) {
  if (id.proxy_incarnation != incarnation_) return false;
  get_group(id.sequence).index = index;
  return true;
}

void BatchGrouper::collect_results(LogIndex executed_index) {
  for (; first_unexecuted_sequence_ < get_end_sequence(); ++first_unexecuted_sequence_) {
    Group& group = get_group(first_unexecuted_sequence_);
    if (group.index == LogIndex{} || group.index > executed_index) return;
    group.results = std::move(context_.log.get_entry(group.index).results);
    result_bytes_ += group.results.size();
    ByteReader reader(group.results);
    for (Member& member : group.members) {
      reader.read(member.results);
      if (member.results.size() > kMaxSharedResultBytes) member.responder = context_.self;
    }
    CIDREL_ASSERT(reader.is_ok() && reader.get_remainder().empty(),
                  "the results at index {} are not those of {} batches", group.index,
                  group.members.size());
  }
}

void BatchGrouper::send_results() {
  if (proxies_.are_results_withheld()) first_unsent_sequence_ = first_unexecuted_sequence_;
  for (; first_unsent_sequence_ < first_unexecuted_sequence_; ++first_unsent_sequence_) {
    const Group& group = get_group(first_unsent_sequence_);
    message_.view = context_.get_view();
    message_.index = group.index;
    for_each_replica(context_.peers.get_all(), [&](ReplicaIndex responder) {
      message_.members.clear();
      for (const Member& member : group.members) {
        if (member.responder == responder) message_.members.push_back({member.id, member.results});
      }
      if (!message_.members.empty()) context_.outbox.send(PeerId{responder}, message_);
    });
  }
}

void BatchGrouper::answer_member(const Group& group, Member& member) {
  member.is_answered = true;
  proxies_.queue_grouped_result(member.id, group.index, member.results);
}

void BatchGrouper::answer_committed_batches() {
  const uint64_t previous_sequence = first_uncommitted_sequence_;
  for (; first_uncommitted_sequence_ < first_unexecuted_sequence_; ++first_uncommitted_sequence_) {
    Group& group = get_group(first_uncommitted_sequence_);
    if (group.index > context_.log.get_commit_point()) break;
    for (Member& member : group.members) {
      if (member.responder == context_.self) {
        CIDREL_PROBE("protocol.forwarded_batch_committed");
        answer_member(group, member);
      } else {
        member.is_answered = true;
        proxies_.forget_buffered_batch(member.id);
      }
    }
  }
  if (first_uncommitted_sequence_ == previous_sequence) return;
  proxies_.flush();  // Its replies refer to the groups' results.
  const uint64_t end_sequence = std::min(first_uncommitted_sequence_, first_unsent_sequence_);
  for (; first_sequence_ + kKeptGroupCount < end_sequence ||
         (first_sequence_ < end_sequence &&
          result_bytes_ > context_.options.max_uncommitted_bytes / 2);
       ++first_sequence_) {
    result_bytes_ -= groups_.front().results.size();
    for (const Member& member : groups_.front().members) locations_.erase(member.id);
    groups_.pop_front();
  }
}

void BatchGrouper::answer_uncommitted_batches(uint64_t proxy_incarnation) {
  for (auto location = locations_.lower_bound({proxy_incarnation, 0});
       location != locations_.end() && location->first.proxy_incarnation == proxy_incarnation;
       ++location) {
    const auto [group_sequence, member_index] = location->second;
    Group& group = get_group(group_sequence);
    if (group_sequence < first_unexecuted_sequence_ && !group.members[member_index].is_answered) {
      CIDREL_PROBE("protocol.grouped_result_sent_before_commit");
      answer_member(group, group.members[member_index]);
    }
  }
}

}  // namespace cidrel
