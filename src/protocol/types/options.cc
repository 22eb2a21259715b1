#include "protocol/types/options.h"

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
      fixed_release_delay, 0us, 1s);
  visitor.visit_integer(
      {"protocol.forwarding_datagram_rate",
       "Datagrams per second from the proxies above which small batches are joined into groups, by "
       "a relay in each zone if they carry deadlines, and otherwise by the leader."},
      forwarding_datagram_rate, 0, 1000000000);
  visitor.visit_duration(
      {"protocol.fixed_relay_interval_us",
       "Least time between two groups of a relay. 0 derives it from the commit latency."},
      fixed_relay_interval, 0us, 10ms);
  visitor.visit_boolean({"protocol.copy_within_zones",
                         "Makes a relay send each group to one replica in each other zone, which "
                         "copies it to its neighbors. That saves bytes, and adds a hop."},
                        copy_within_zones);
  visitor.visit_enum({"protocol.fast_quorum",
                      "The replicas whose votes commit a batch by its deadline: any 4 of 5 with "
                      "`super`, or the majority that the view names with `designated`."},
                     fast_quorum, {"super", "designated"});
  visitor.visit_boolean(
      {"protocol.trust_rebooted_disks",
       "Lets a bare majority resume after a reboot without `cidrel confirm-disk`. A disk that is "
       "rolled back across a reboot can then lose acknowledged writes. It applies to the replica's "
       "own disk, so replicas may differ."},
      trust_rebooted_disks);
  visitor.visit_duration({"protocol.leader_timeout_ms",
                          "Least silence after which a follower with waiting batches suspects the "
                          "leader. It grows by itself on a machine that stalls."},
                         leader_timeout, 1ms, 1h);
  visitor.visit_duration({"protocol.slow_leader_timeout_ms",
                          "Time after which a leader hands over to a follower whose links, "
                          "processor and disk are over twice as fast as its own. A large "
                          "difference needs a quarter of it. 0 turns that off."},
                         slow_leader_timeout, 0ms, 1h);
  visitor.visit_duration({"protocol.disk_stall_timeout_ms",
                          "Time without a completed flush after which a leader steps down."},
                         disk_stall_timeout, 1ms, 1h);
  visitor.visit_integer(
      {"protocol.max_uncommitted_bytes",
       "Bound on the batches that a replica holds beyond its commit point. Unless raised, it is at "
       "most an eighth of the disk's reserve or 8 MiB, whichever is more."},
      max_uncommitted_bytes, 1 << 20, kMaxBytes);
  visitor.visit_integer(
      {"protocol.log_memory_bytes",
       "Committed batches kept in memory for followers that lag. A follower "
       "that lags further reads its peers' disks. While it lags, it keeps as many new batches."},
      log_memory_bytes, 1 << 10, kMaxBytes);
  visitor.visit_integer(
      {"protocol.max_in_flight_bytes", "Bound on the uncommitted batches of one proxy."},
      max_in_flight_bytes, 1 << 10, kMaxBytes);
  visitor.visit_integer({"protocol.injected_late_percent",
                         "For benchmarks: the share of batches that a proxy stamps 200 us too "
                         "early, so that they are late despite clock correction."},
                        injected_late_percent, 0, 100);
}

}  // namespace cidrel
