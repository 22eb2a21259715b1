#pragma once

#include <boost/lockfree/spsc_queue.hpp>
#include <mutex>
#include <thread>

#include "net/datagram_receiver.h"
#include "net/datagram_sender.h"
#include "net/event_loop.h"

namespace cidrel {

// What the threads of one transport share.
struct IoContext {
  LocalIdentity identity;
  SharedKeyRing key_ring;
  FramePacker packer;  // Copies name a message's fragments alike, whichever thread resends it.
  std::atomic<size_t> probed_size;  // See PathProber::get_datagram_size().
  UdpSockets sockets;
};

// A thread that receives, decrypts, encrypts and sends on behalf of an owner. They exchange
// plaintext records through two lock-free rings, and the owner never waits for the thread. The
// methods are for the owner's thread.
class IoThread {
 public:
  // The thread sends through the socket at `socket_index`, and wakes `owner_loop` for its records.
  static Result<std::unique_ptr<IoThread>> start(const IoContext& context, size_t socket_index,
                                                 PollMode poll_mode, EventLoop& owner_loop);
  // Sends what has been flushed.
  ~IoThread();

  // Starts or stops reading from one of the context's sockets. At first it reads from none.
  void set_socket_enabled(const UdpSocket& socket, bool is_enabled) {
    loop_->set_descriptor_enabled(socket.get_descriptor(), is_enabled);
  }

  // Returns false if the thread is a whole ring behind.
  bool queue_message(const PeerRoute& route, ByteView message);
  // Messages are sent in the order queued. The second count is as of the last fetch.
  uint64_t get_queued_count() const { return queued_count_; }
  uint64_t get_sent_count() const { return fetched_sent_count_; }
  // Hands the queued messages to the thread.
  void flush_messages();
  // Sends the flushed messages on the calling thread, unless the other thread is sending.
  void send_messages();
  // Returns ReceivedDatagram records. The caller removes those that it has handled from the view.
  ByteView& fetch_received_records();

  // Returns whether the thread has run since the previous call, and makes it run again.
  bool check_progress();
  // The total time spent on datagrams.
  Duration get_work_time() const { return Duration(work_nanoseconds_.get_value()); }
  const DatagramSender::Counters& get_counters() const { return sender_.get_counters(); }

 private:
  // It holds the largest message, and the records of the largest read.
  static constexpr size_t kRingBytes = size_t{3} << 20;

  IoThread(const IoContext& context, size_t socket_index, std::unique_ptr<EventLoop> loop,
           EventLoop& owner_loop);

  void receive_datagrams(const UdpSocket& socket);
  // Returns false if the ring has no room for them yet.
  bool publish_received_records();
  MonotonicTime finish_iteration();
  void record_work(MonotonicTime start_time);

  const std::unique_ptr<EventLoop> loop_;
  EventLoop& owner_loop_;
  // Each push is a whole number of records, and each pop takes everything.
  alignas(kCacheLineBytes) boost::lockfree::spsc_queue<char> send_ring_{kRingBytes};
  alignas(kCacheLineBytes) boost::lockfree::spsc_queue<char> receive_ring_{kRingBytes};

  // The owner's.
  alignas(kCacheLineBytes) Bytes unflushed_records_;
  size_t free_send_bytes_ = 0;  // A lower bound on the ring's free space.
  std::unique_ptr<char[]> fetch_buffer_;
  ByteView fetched_records_;
  uint64_t queued_count_ = 0;
  uint64_t fetched_sent_count_ = 0;
  uint64_t checked_iteration_count_ = 0;
  std::thread thread_;

  // The thread's.
  alignas(kCacheLineBytes) DatagramReceiver receiver_;
  Bytes unpublished_records_;
  // Nobody waits for it. It guards the next two, `sent_count_` and the reading of `send_ring_`.
  std::mutex send_mutex_;
  DatagramSender sender_;
  std::unique_ptr<char[]> send_buffer_;
  SharedCounter iteration_count_;
  SharedCounter work_nanoseconds_;
  alignas(kCacheLineBytes) SharedCounter sent_count_;
};

}  // namespace cidrel
