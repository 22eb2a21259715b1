#include "protocol/options.h"

namespace cidrel {

void ProtocolOptions::visit_options(OptionVisitor& visitor) {
  constexpr uint64_t kMaxBytes = uint64_t{1} << 40;
  visitor.visit_enum({"ordering",
                      "`deadline` releases batches at their deadlines, `leader` orders them on "
                      "arrival, and `auto` uses deadlines while they pay."},
                     ordering, {"auto", "deadline", "leader"});
  visitor.visit_duration(
      {"protocol.fixed_hold_us",
       "Time from sending a batch to its deadline. 0 derives it from measured delays."},
      fixed_hold, 0us, 1s);
  visitor.visit_duration(
      {"protocol.forwarding_round_trip_us",
       "While the round trips between the leader and its followers are shorter, batches without a "
       "deadline go to the leader alone, which forwards them. 0 turns that off."},
      forwarding_round_trip, 0us, 1s);
  visitor.visit_duration({"protocol.leader_timeout_ms",
                          "Least silence after which a follower with waiting batches suspects the "
                          "leader. It grows by itself on a machine that stalls."},
                         leader_timeout, 1ms, 1h);
  visitor.visit_duration(
      {"protocol.slow_leader_timeout_ms",
       "Time under load after which a leader hands over to a follower whose round trips and "
       "flushes are both much shorter than its own. 0 turns that off."},
      slow_leader_timeout, 0ms, 1h);
  visitor.visit_duration({"protocol.disk_stall_timeout_ms",
                          "Time without a completed flush after which a leader steps down."},
                         disk_stall_timeout, 1ms, 1h);
  visitor.visit_integer({"protocol.max_uncommitted_bytes",
                         "Bound on the batches that a replica holds beyond its commit point."},
                        max_uncommitted_bytes, 1 << 20, kMaxBytes);
  visitor.visit_integer(
      {"protocol.log_memory_bytes",
       "Committed batches kept in memory for followers that lag. A follower "
       "that lags further needs a state transfer. While it lags, it keeps as many new batches."},
      log_memory_bytes, 1 << 10, kMaxBytes);
  visitor.visit_integer({"protocol.catch_up_memory_bytes",
                         "Further batches that the leader keeps in memory while a replica catches "
                         "up by state transfer."},
                        catch_up_memory_bytes, 0, kMaxBytes);
  visitor.visit_integer(
      {"protocol.max_in_flight_bytes", "Bound on the uncommitted batches of one proxy."},
      max_in_flight_bytes, 1 << 10, kMaxBytes);
  visitor.visit_integer({"protocol.max_batch_rate",
                         "Batches per second above which the leader asks proxies to space them. It "
                         "lowers the rate by itself, to no less than 8,000, while packets queue."},
                        max_batch_rate, 100, 10000000);
  visitor.visit_integer({"protocol.injected_late_percent",
                         "For benchmarks: the share of batches that a proxy stamps 200 us too "
                         "early, so that they are late despite clock correction."},
                        injected_late_percent, 0, 100);
}

}  // namespace cidrel
