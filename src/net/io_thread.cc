#include "net/io_thread.h"

#include "clock/software_clock.h"
#include "net/record_buffer.h"
#include "os/threads.h"

namespace cidrel {
namespace {

// An idle thread has to wake in order to release its core.
constexpr Duration kMaxSleep = 1s;
// While the owner is a whole ring behind, datagrams wait in the sockets.
constexpr Duration kFullRingDelay = 100us;

struct QueuedMessage {
  PeerRoute route;
  uint32_t size = 0;
};

// A first touch of a page would stall the owner for as long as several datagrams take.
void touch_ring_pages(boost::lockfree::spsc_queue<char>& ring) {
  std::array<char, 4096> page{};
  while (ring.push(page.data(), page.size()) > 0) continue;
  ring.reset();
}

}  // namespace

Result<std::unique_ptr<IoThread>> IoThread::start(const IoContext& context, size_t socket_index,
                                                  PollMode poll_mode, EventLoop& owner_loop) {
  CIDREL_ASSIGN_OR_RETURN(auto loop, EventLoop::create(poll_mode));
  std::unique_ptr<IoThread> owner(new IoThread(context, socket_index, std::move(loop), owner_loop));
  IoThread& thread = *owner;
  for (const auto& socket : context.sockets) {
    CIDREL_RETURN_IF_ERROR(thread.loop_->add_descriptor(
        socket->get_descriptor(), EPOLLIN,
        [&thread, &socket](uint32_t) { thread.receive_datagrams(*socket); }));
    thread.set_socket_enabled(*socket, false);
  }
  thread.thread_ = std::thread([&thread] {
    set_thread_name("udp-io");
    thread.loop_->run([&thread] { return thread.finish_iteration(); });
  });
  return owner;
}

IoThread::IoThread(const IoContext& context, size_t socket_index, std::unique_ptr<EventLoop> loop,
                   EventLoop& owner_loop)
    : loop_(std::move(loop)),
      owner_loop_(owner_loop),
      fetch_buffer_(std::make_unique_for_overwrite<char[]>(kRingBytes)),
      receiver_(context.identity, context.key_ring),
      sender_(*context.sockets[socket_index], context.identity.node_id, generate_session_id(),
              context.key_ring, context.packer, context.probed_size),
      send_buffer_(std::make_unique_for_overwrite<char[]>(kRingBytes)) {
  touch_ring_pages(send_ring_);
  touch_ring_pages(receive_ring_);
}

IoThread::~IoThread() {
  loop_->stop();
  if (thread_.joinable()) thread_.join();
  send_messages();
}

bool IoThread::queue_message(const PeerRoute& route, ByteView message) {
  const size_t size = unflushed_records_.size() + sizeof(QueuedMessage) + message.size();
  if (size > free_send_bytes_) free_send_bytes_ = send_ring_.write_available();
  if (size > free_send_bytes_) return false;
  append_sized_record(unflushed_records_, QueuedMessage{route}, message);
  ++queued_count_;
  return true;
}

void IoThread::flush_messages() {
  if (unflushed_records_.empty()) return;
  free_send_bytes_ -= send_ring_.push(unflushed_records_.data(), unflushed_records_.size());
  unflushed_records_.clear();
  loop_->wake();
}

ByteView& IoThread::fetch_received_records() {
  fetched_sent_count_ = sent_count_.get_value();
  if (fetched_records_.empty()) {
    fetched_records_ = {fetch_buffer_.get(), receive_ring_.pop(fetch_buffer_.get(), kRingBytes)};
  }
  return fetched_records_;
}

bool IoThread::check_progress() {
  const uint64_t count = iteration_count_.get_value();
  loop_->wake();
  return std::exchange(checked_iteration_count_, count) != count;
}

void IoThread::receive_datagrams(const UdpSocket& socket) {
  if (!unpublished_records_.empty()) return;
  const MonotonicTime start_time = read_monotonic_time();
  // The wait for this thread is the product's, so an injected delay begins after it.
  receiver_.receive_datagrams(socket, false, unpublished_records_);
  // Only a flood of undersized segments yields more records than the ring holds.
  if (unpublished_records_.size() > kRingBytes) unpublished_records_.clear();
  publish_received_records();
  record_work(start_time);
}

bool IoThread::publish_received_records() {
  if (unpublished_records_.empty()) return true;
  if (unpublished_records_.size() > receive_ring_.write_available()) return false;
  receive_ring_.push(unpublished_records_.data(), unpublished_records_.size());
  unpublished_records_.clear();
  owner_loop_.wake();
  return true;
}

// All waiting messages for a peer share datagrams, so a backlog makes each of them cheaper.
void IoThread::send_messages() {
  const std::unique_lock lock(send_mutex_, std::try_to_lock);
  if (!lock) return;
  ByteView records(send_buffer_.get(), send_ring_.pop(send_buffer_.get(), kRingBytes));
  uint64_t message_count = 0;
  for (QueuedMessage header; !records.empty(); ++message_count) {
    const ByteView message = take_sized_record(records, header);
    sender_.queue_message({&header.route, 1}, message);
  }
  sender_.flush_messages();
  sent_count_.add(message_count);
}

MonotonicTime IoThread::finish_iteration() {
  if (send_ring_.read_available() > 0) {
    const MonotonicTime start_time = read_monotonic_time();
    send_messages();
    record_work(start_time);
  }
  iteration_count_.add(1);
  if (publish_received_records()) return read_monotonic_time() + kMaxSleep;
  std::this_thread::sleep_for(kFullRingDelay);
  return {};
}

void IoThread::record_work(MonotonicTime start_time) {
  work_nanoseconds_.add((read_monotonic_time() - start_time).count());
  loop_->mark_busy();
}

}  // namespace cidrel
