#include "net/datagram_sender.h"

#include "clock/software_clock.h"
#include "net/poll_policy.h"
#include "os/threads.h"

namespace cidrel {
namespace {

// An idle thread has to wake in order to release its core.
constexpr Duration kMaxSleep = 1s;
// Several times a wake-up.
constexpr Duration kClaimTimeout = 150us;
// Much longer than the largest send, because a takeover during a send reorders datagrams.
constexpr Duration kSendTimeout = 2ms;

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
    : sender_(socket, datagram_size) {
  sem_init(&wake_semaphore_, 0, 0);
  thread_ = std::thread([this, poll_mode] { run_jobs(poll_mode); });
}

SenderThread::~SenderThread() {
  is_stopping_ = true;
  wake_thread();
  thread_.join();
  sem_destroy(&wake_semaphore_);
}

bool SenderThread::enqueue_frames(const SendEnvelope& envelope, ByteView frames) {
  const uint64_t index = write_index_.load(std::memory_order_relaxed);
  // A stalled thread gets new jobs once it has skipped the ones that were taken back.
  const auto is_full = [&] {
    return index - cached_read_index_ == kSlotCount || cached_read_index_ < takeover_end_index_;
  };
  if (is_full()) {
    update_read_index();
    if (is_full()) return false;
  }
  Slot& slot = slots_[index % kSlotCount];
  slot.envelope = envelope;
  slot.frames.assign(frames);
  slot.is_claimed.store(false, std::memory_order_relaxed);
  write_index_ = index + 1;
  wake_thread();
  return true;
}

void SenderThread::update_read_index() {
  const uint64_t read_index = read_index_.load(std::memory_order_acquire);
  if (std::exchange(cached_read_index_, read_index) != read_index) waiting_since_ = kNever;
}

bool SenderThread::take_over_if_stalled(MonotonicTime now, DatagramSender& sender) {
  const uint64_t end_index = write_index_.load(std::memory_order_relaxed);
  if (end_index == cached_read_index_ || end_index == takeover_end_index_) return false;
  // The thread's cache lines are read only when a timeout may have passed.
  if (waiting_since_ != kNever && now - waiting_since_ < kClaimTimeout) return false;
  update_read_index();
  if (cached_read_index_ == end_index) return false;
  waiting_since_ = std::min(waiting_since_, now);
  const bool is_sending = slots_[cached_read_index_ % kSlotCount].is_claimed;
  if (now - waiting_since_ < (is_sending ? kSendTimeout : kClaimTimeout)) return false;
  for (uint64_t index = cached_read_index_; index < end_index; ++index) {
    slots_[index % kSlotCount].send_unless_claimed(sender);
  }
  takeover_end_index_ = end_index;
  return true;
}

void SenderThread::wake_thread() {
  // The thread sets is_sleeping_ before it checks for work, so one side sees the other.
  if (is_sleeping_ && is_sleeping_.exchange(false)) sem_post(&wake_semaphore_);
}

void SenderThread::run_jobs(PollMode poll_mode) {
  set_thread_name("udp-sender");
  PollPolicy policy(poll_mode);
  MonotonicTime now = read_monotonic_time();
  for (uint64_t index = 0; !is_stopping_ || index != write_index_;) {
    if (index != write_index_.load(std::memory_order_acquire)) {
      slots_[index % kSlotCount].send_unless_claimed(sender_);
      read_index_.store(++index, std::memory_order_release);
      now = read_monotonic_time();
      policy.record_activity(now);
    } else if (policy.compute_sleep_duration(now, kNever) == 0ns) {
      now = policy.yield_core(now);
    } else {
      policy.prepare_to_sleep(now);
      is_sleeping_ = true;
      if (index == write_index_ && !is_stopping_) {
        const timespec deadline = convert_to_timespec(now.time_since_epoch() + kMaxSleep);
        sem_clockwait(&wake_semaphore_, CLOCK_MONOTONIC, &deadline);
      }
      is_sleeping_ = false;
      now = read_monotonic_time();
    }
  }
}

}  // namespace cidrel
