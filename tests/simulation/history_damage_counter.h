#pragma once

#include <algorithm>

#include "base/coverage.h"
#include "simulation/cluster.h"

namespace cidrel::simulation {

// Counts the history segments that replicas find damaged, except for two consequences of a crash:
// - A task runs to its end after an armed crash, and its reads fail.
// - A replica that crashed while it discarded an abandoned log still has that log's segments.
//   Only the errors of another log's segment are excluded then, not those of corrupt files.
class HistoryDamageCounter {
 public:
  explicit HistoryDamageCounter(Cluster& cluster) : cluster_(cluster) {
    cluster.get_world().set_log_observer(
        std::bind_front(&HistoryDamageCounter::handle_event, this));
  }
  HistoryDamageCounter(const HistoryDamageCounter&) = delete;
  HistoryDamageCounter& operator=(const HistoryDamageCounter&) = delete;
  ~HistoryDamageCounter() { cluster_.get_world().set_log_observer({}); }

  uint64_t get_count() const { return count_probe_hits() - excluded_count_; }

 private:
  struct Discard {
    const ReplicaHost* replica;
    uint64_t start_count;
    View last_normal_view;
  };

  static uint64_t count_probe_hits() { return get_probe_hit_counts().at("history.damage_found"); }

  static bool indicates_foreign_log(std::string_view message) {
    return message.find(" to another log") != message.npos;
  }

  static bool is_interrupted(const Discard& discard) {
    const ReplicaStatus status = discard.replica->get_status();
    return discard.replica->get_start_count() > discard.start_count &&
           status.state == ReplicaState::kRecovering &&
           status.last_normal_view == discard.last_normal_view;
  }

  bool is_running_host(const ReplicaHost& replica) const {
    return replica.get_name() == cluster_.get_world().get_running_host();
  }

  void handle_event(std::string_view event, std::string_view message) {
    if (event == "history_damaged") {
      excluded_count_ += message.find("after a simulated crash") != message.npos ||
                         (indicates_foreign_log(message) &&
                          std::ranges::any_of(discards_, [this](const Discard& discard) {
                            return is_running_host(*discard.replica) && is_interrupted(discard);
                          }));
    } else if (event == "state_discarded") {
      for (const ReplicaHost& replica : cluster_.get_replicas()) {
        if (!is_running_host(replica)) continue;
        discards_.push_back(
            {&replica, replica.get_start_count(), replica.get_status().last_normal_view});
      }
    }
  }

  Cluster& cluster_;
  uint64_t excluded_count_ = count_probe_hits();
  std::vector<Discard> discards_;
};

}  // namespace cidrel::simulation
