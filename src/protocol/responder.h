#pragma once

#include <deque>

#include "base/coverage.h"
#include "protocol/proxy_table.h"

namespace cidrel {

// A follower's half of forwarding. It holds the leader's results for the proxies near it, and sends
// them once it knows that they are committed, which is a trip between zones before the leader does.
class Responder {
 public:
  explicit Responder(ProxyTable& proxies) : proxies_(proxies) {}

  void hold_results(const GroupResults& results) {
    // A proxy recovers dropped results from the leader.
    if (held_results_.size() == kMaxHeldGroups) held_results_.pop_front();
    auto position = held_results_.end();
    while (position != held_results_.begin() && std::prev(position)->index > results.index) {
      --position;
    }
    held_results_.insert(position, {results.index, encode_values(results.members)});
  }

  void answer_through(LogIndex commit_point) {
    auto group = held_results_.begin();
    for (; group != held_results_.end() && group->index <= commit_point; ++group) {
      CIDREL_PROBE("protocol.follower_answered");
      ByteReader(group->encoded_members).read(members_);
      for (const auto& [id, results] : members_) {
        proxies_.queue_grouped_result(id, group->index, results);
      }
    }
    proxies_.flush();  // Its replies refer to the held results.
    held_results_.erase(held_results_.begin(), group);
  }

 private:
  static constexpr size_t kMaxHeldGroups = 4096;

  struct HeldResults {
    LogIndex index;
    Bytes encoded_members;
  };

  ProxyTable& proxies_;
  std::deque<HeldResults> held_results_;  // By index.
  std::vector<MemberResults> members_;    // Reused.
};

}  // namespace cidrel
