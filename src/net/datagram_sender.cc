#include "net/datagram_sender.h"

#include "clock/software_clock.h"
#include "net/poll_policy.h"
#include "os/threads.h"

namespace cidrel {
namespace {

// An idle thread has to wake in order to release its core.
constexpr Duration kMaxSleep = 1s;

}  // namespace

void DatagramSender::send_frames(const SendEnvelope& envelope, ByteView frames) {
  const MonotonicTime start_time = read_monotonic_time();
  if (!cipher_ || cipher_->get_key() != envelope.session_key) cipher_.emplace(envelope.session_key);
  const size_t capacity = datagram_size_ - kDatagramOverheadBytes;
  DatagramHeader header = envelope.header;
  size_t size = 0;
  for (size_t offset = 0; offset < frames.size(); offset += capacity, ++header.sequence) {
    const ByteView plaintext = frames.substr(offset, capacity);
    cipher_->encrypt_datagram(header, plaintext, &buffer_[size]);
    size += plaintext.size() + kDatagramOverheadBytes;
  }
  socket_.send_datagrams({envelope.destinations.data(), envelope.destination_count},
                         {buffer_.data(), size}, datagram_size_);
  send_time_.store(get_send_time() + (read_monotonic_time() - start_time),
                   std::memory_order_relaxed);
}

SenderThread::SenderThread(UdpSocket& socket, size_t datagram_size, PollMode poll_mode)
    : sender_(socket, datagram_size), thread_([this, poll_mode] { run_jobs(poll_mode); }) {}

SenderThread::~SenderThread() {
  is_stopping_ = true;
  wake_thread();
  thread_.join();
}

bool SenderThread::enqueue_frames(const SendEnvelope& envelope, ByteView frames) {
  const uint64_t index = write_index_.load(std::memory_order_relaxed);
  if (index - cached_read_index_ == kSlotCount) {
    cached_read_index_ = read_index_.load(std::memory_order_acquire);
    if (index - cached_read_index_ == kSlotCount) return false;
  }
  Slot& slot = slots_[index % kSlotCount];
  slot.envelope = envelope;
  slot.frames.assign(frames);
  write_index_ = index + 1;
  wake_thread();
  return true;
}

void SenderThread::wake_thread() {
  // The thread sets is_sleeping_ before it checks for work, so one side sees the other.
  if (!is_sleeping_ || !is_sleeping_.exchange(false)) return;
  const std::lock_guard lock(wake_mutex_);
  wake_condition_.notify_one();
}

void SenderThread::run_jobs(PollMode poll_mode) {
  set_thread_name("udp-sender");
  PollPolicy policy(poll_mode);
  MonotonicTime now = read_monotonic_time();
  for (uint64_t index = 0; !is_stopping_ || index != write_index_;) {
    if (index != write_index_.load(std::memory_order_acquire)) {
      const Slot& slot = slots_[index % kSlotCount];
      sender_.send_frames(slot.envelope, slot.frames);
      read_index_.store(++index, std::memory_order_release);
      now = read_monotonic_time();
      policy.record_activity(now);
    } else if (policy.compute_sleep_duration(now, kNever) == 0ns) {
      now = policy.yield_core(now);
    } else {
      policy.prepare_to_sleep(now);
      std::unique_lock lock(wake_mutex_);
      is_sleeping_ = true;
      if (index == write_index_ && !is_stopping_) wake_condition_.wait_for(lock, kMaxSleep);
      is_sleeping_ = false;
      now = read_monotonic_time();
    }
  }
}

}  // namespace cidrel
