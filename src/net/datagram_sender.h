#pragma once

#include <array>
#include <atomic>
#include <condition_variable>
#include <mutex>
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
class SenderThread {
 public:
  SenderThread(UdpSocket& socket, size_t datagram_size, PollMode poll_mode);
  // Sends what is queued.
  ~SenderThread();

  // Copies the arguments. Returns false if the ring is full.
  bool enqueue_frames(const SendEnvelope& envelope, ByteView frames);
  uint64_t count_queued_jobs() const { return write_index_ - read_index_; }
  // True once everything enqueued has been sent.
  bool is_drained() const { return read_index_.load(std::memory_order_acquire) == write_index_; }
  Duration get_send_time() const { return sender_.get_send_time(); }

 private:
  static constexpr size_t kSlotCount = 256;

  struct alignas(kCacheLineBytes) Slot {
    Bytes frames;
    SendEnvelope envelope;
  };

  void run_jobs(PollMode poll_mode);
  void wake_thread();

  DatagramSender sender_;
  alignas(kCacheLineBytes) std::vector<Slot> slots_{kSlotCount};
  alignas(kCacheLineBytes) std::atomic<uint64_t> write_index_ = 0;
  alignas(kCacheLineBytes) std::atomic<uint64_t> read_index_ = 0;
  alignas(kCacheLineBytes) uint64_t cached_read_index_ = 0;  // The producer's.
  alignas(kCacheLineBytes) std::atomic<bool> is_sleeping_ = false;
  std::mutex wake_mutex_;
  std::condition_variable wake_condition_;
  std::atomic<bool> is_stopping_ = false;
  std::thread thread_;
};

}  // namespace cidrel
