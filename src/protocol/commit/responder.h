#pragma once

#include <deque>

#include "base/coverage.h"
#include "protocol/tracker/proxy_table.h"

namespace cidrel {

// A follower's half of forwarding. It keeps the leader's results for the proxies near it, and sends
// them once it knows that they are committed, which is a trip between zones before the leader does.
class Responder {
 public:
  explicit Responder(ProxyTable& proxies) : proxies_(proxies) {}

  void buffer_results(const GroupResults& results) {
    // A proxy recovers dropped results from the leader.
    if (buffered_results_.size() == kMaxBufferedGroups) buffered_results_.pop_front();
    auto position = buffered_results_.end();
    while (position != buffered_results_.begin() && std::prev(position)->index > results.index) {
      --position;
    }
    buffered_results_.insert(position, {results.index, encode_values(results.members)});
  }

  void answer_through(LogIndex commit_point) {
    auto group = buffered_results_.begin();
    for (; group != buffered_results_.end() && group->index <= commit_point; ++group) {
      CIDREL_PROBE("protocol.follower_answered");
      ByteReader(group->encoded_members).read(members_);
      for (const auto& [id, results] : members_) {
        proxies_.queue_grouped_result(id, group->index, results);
      }
    }
    proxies_.flush();  // Its replies refer to the buffered results.
    buffered_results_.erase(buffered_results_.begin(), group);
  }

 private:
  static constexpr size_t kMaxBufferedGroups = 4096;

  struct BufferedResults {
    LogIndex index;
    Bytes encoded_members;
  };

  ProxyTable& proxies_;
  std::deque<BufferedResults> buffered_results_;  // By index.
  std::vector<MemberResults> members_;            // Reused.
};

}  // namespace cidrel
