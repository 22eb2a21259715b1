#pragma once

#include <semaphore.h>

#include <array>
#include <atomic>
#include <optional>
#include <thread>
#include <vector>

#include "base/prefetch.h"
#include "net/datagram_format.h"
#include "net/network_options.h"
#include "net/udp_socket.h"

namespace cidrel {

// Everything that encrypting and sending some consecutive datagrams takes, apart from their frames.
struct SendEnvelope {
  DatagramHeader header;  // Of the first datagram. The sequence counts up from it.
  DerivedKey session_key{};
  size_t destination_count = 0;
  std::array<SocketAddress, kMaxReplicas> destinations;
};

// Encrypts datagrams once and sends them to each destination. Each thread has its own.
class DatagramSender {
 public:
  DatagramSender(UdpSocket& socket, size_t datagram_size)
      : socket_(socket), datagram_size_(datagram_size), buffer_(UdpSocket::kMaxSendBytes) {}

  // `frames` are plaintexts from a FramePacker, few enough for one UdpSocket::send_datagrams().
  void send_frames(const SendEnvelope& envelope, ByteView frames);
  // The total time spent in send_frames(). Thread-safe.
  Duration get_send_time() const { return send_time_.load(std::memory_order_relaxed); }

 private:
  UdpSocket& socket_;
  size_t datagram_size_;
  std::optional<DatagramCipher> cipher_;
  std::vector<char> buffer_;
  std::atomic<Duration> send_time_{};
};

// A DatagramSender on its own thread, fed by one producer through a lock-free ring. The thread
// polls while it is busy, by the same policy as the event loop (journal/sender-threads.md).
//
// The thread may have to wait for a core. The producer never waits for it: it takes the jobs back.
class SenderThread {
 public:
  SenderThread(UdpSocket& socket, size_t datagram_size, PollMode poll_mode);
  // Sends what is queued.
  ~SenderThread();

  // Copies the arguments. Returns false if the ring is full or the thread has stalled.
  bool enqueue_frames(const SendEnvelope& envelope, ByteView frames);
  // If the thread has stopped making progress, sends the jobs that it has not begun through
  // `sender`, and returns true. Call it often while jobs are queued.
  bool take_over_if_stalled(MonotonicTime now, DatagramSender& sender);
  // Jobs that were taken back do not count.
  uint64_t count_queued_jobs() const {
    return write_index_ - std::max(read_index_.load(), takeover_end_index_);
  }
  Duration get_send_time() const { return sender_.get_send_time(); }

 private:
  static constexpr size_t kSlotCount = 256;

  struct alignas(kCacheLineBytes) Slot {
    void send_unless_claimed(DatagramSender& sender) {
      if (!is_claimed.exchange(true)) sender.send_frames(envelope, frames);
    }

    Bytes frames;
    SendEnvelope envelope;
    std::atomic<bool> is_claimed = false;
  };

  void run_jobs(PollMode poll_mode);
  void wake_thread();
  void update_read_index();

  DatagramSender sender_;
  alignas(kCacheLineBytes) std::vector<Slot> slots_{kSlotCount};
  alignas(kCacheLineBytes) std::atomic<uint64_t> write_index_ = 0;
  alignas(kCacheLineBytes) std::atomic<uint64_t> read_index_ = 0;
  // The producer's.
  alignas(kCacheLineBytes) uint64_t cached_read_index_ = 0;
  uint64_t takeover_end_index_ = 0;
  MonotonicTime waiting_since_ = kNever;  // For the job at `cached_read_index_`.

  alignas(kCacheLineBytes) std::atomic<bool> is_sleeping_ = false;
  // A condition variable would make the producer wait for a lock that the thread holds.
  sem_t wake_semaphore_{};
  std::atomic<bool> is_stopping_ = false;
  std::thread thread_;
};

}  // namespace cidrel
