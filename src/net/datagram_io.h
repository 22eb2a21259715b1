#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "net/io_thread.h"

namespace cidrel {

inline constexpr size_t kMaxIoThreadCount = 3;

// Does a node's socket calls and cryptography: on the event loop's thread, which has the least
// latency under light load, or on as many IoThreads as the measured work needs
// (journal/io-threads.md). The methods are for the loop's thread.
//
// Each socket and each destination has one thread at a time, so datagrams keep their order except
// when the threads change. A thread that stalls loses its work to the others until it runs again.
class DatagramIo {
 public:
  // Runs on the loop's thread, and may send.
  using DatagramHandler = std::function<void(const ReceivedDatagram& datagram, ByteView frames)>;

  DatagramIo(EventLoop& loop, const NetworkOptions& options, const LocalIdentity& identity,
             const KeyRing& key_ring, std::unique_ptr<UdpSocket> socket, DatagramHandler handler);
  ~DatagramIo();
  Status start();

  void queue_message(std::span<const PeerRoute> routes, ByteView message);
  void flush_messages();
  void send_probe(const PeerRoute& route, const ProbeFrame& probe) {
    sender_.send_probe(route, probe);
  }
  // Both are thread-safe.
  size_t get_probed_size() const { return context_.probed_size; }
  void set_probed_size(size_t size) { context_.probed_size = size; }
  // Passes a bounded amount of what the threads have received to the handler.
  void deliver_datagrams();
  // Adapts the threads to the load and to stalls. Returns the latest time for the next iteration.
  MonotonicTime supervise_threads(MonotonicTime now);

  // Restricts SendOffload::kAuto.
  void set_thread_limit(size_t thread_limit) { thread_limit_ = thread_limit; }

  SharedKeyRing& get_key_ring() { return context_.key_ring; }
  const UdpSockets& get_sockets() const { return context_.sockets; }
  void report_metrics(MetricSink& sink) const;

 private:
  // The last message for a peer: its thread, and that thread's count of queued messages with it.
  struct SendLane {
    IoThread* thread = nullptr;
    uint64_t queued_count = 0;
  };

  IoThread& choose_thread(const SendLane& lane) const;
  void receive_inline(const UdpSocket& socket);
  // Removes records from `records`, until it has passed `max_bytes`.
  void deliver_records(ByteView& records, size_t max_bytes);
  Duration sum_work_time() const;
  void update_thread_count(MonotonicTime now);
  void set_sockets_enabled(bool is_enabled);

  EventLoop& loop_;
  const NetworkOptions options_;
  const DatagramHandler handler_;
  IoContext context_;
  DatagramReceiver receiver_;
  DatagramSender sender_;
  Bytes received_records_;
  size_t registered_socket_count_ = 0;

  std::vector<std::unique_ptr<IoThread>> threads_;
  size_t thread_count_ = 0;                // How many the load needs.
  std::vector<IoThread*> active_threads_;  // Those of them that have not stalled.
  std::array<SendLane, 256> send_lanes_;   // By PeerId, modulo the size.
  size_t thread_limit_ = kMaxIoThreadCount;
  bool are_threads_receiving_ = false;
  bool has_remainder_ = false;  // Of fetched records.
  MonotonicTime next_check_time_;
  uint64_t takeover_count_ = 0;
  uint64_t received_datagram_count_ = 0;
  uint64_t received_byte_count_ = 0;

  Duration inline_work_time_{};
  Duration sampled_work_time_{};
  MonotonicTime sample_time_;
  double average_load_ = 0;
  MonotonicTime shrink_time_;
};

// Adds `name` with each value of the label `direction`.
void add_direction_counters(MetricSink& sink, const MetricName& name, uint64_t sent_count,
                            uint64_t received_count);

}  // namespace cidrel
