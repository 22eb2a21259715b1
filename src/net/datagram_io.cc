#include "net/datagram_io.h"

#include <algorithm>

#include "clock/software_clock.h"
#include "net/record_buffer.h"
#include "os/entropy.h"
#include "os/threads.h"

namespace cidrel {
namespace {

// Each number of threads divides it.
constexpr size_t kSocketCount = 6;
// For ordering, execution and background work.
constexpr size_t kOtherCoreCount = 4;

constexpr Duration kSampleDuration = 10ms;
constexpr int kAverageSampleCount = 8;
// The datagram work, in cores, that the loop does besides its own, and that one thread does.
constexpr double kMaxInlineLoad = 0.45;
constexpr double kMaxThreadLoad = 0.75;
// A thread is released once the others would have sufficed for this long. Fewer threads join more
// messages in a datagram, so the load then falls, and the thread is not needed again at once.
constexpr Duration kShrinkDelay = 500ms;
// Longer than the largest send, and much shorter than a failure detector's timeout.
constexpr Duration kStallTimeout = 2ms;
// For each thread and iteration, so that the loop's timers run during a backlog.
constexpr size_t kMaxDeliveryBytes = size_t{128} << 10;

double get_load_limit(size_t thread_count) {
  return thread_count == 0 ? kMaxInlineLoad : kMaxThreadLoad * static_cast<double>(thread_count);
}

// Replicas address a proxy by its one session, and a cluster can have more proxies instead.
size_t choose_max_thread_count(SendOffload offload, NodeId node_id) {
  if (offload == SendOffload::kOff || node_id >= kProxyBit) return 0;
  if (offload == SendOffload::kOn) return kMaxIoThreadCount;
  return std::min(std::max(count_available_cores(), kOtherCoreCount) - kOtherCoreCount,
                  kMaxIoThreadCount);
}

UdpSocket& add_socket(UdpSockets& sockets, std::unique_ptr<UdpSocket> socket) {
  return *sockets.emplace_back(std::move(socket));
}

}  // namespace

DatagramIo::DatagramIo(EventLoop& loop, const NetworkOptions& options,
                       const LocalIdentity& identity, const KeyRing& key_ring,
                       std::unique_ptr<UdpSocket> socket, DatagramHandler handler)
    : loop_(loop),
      options_(options),
      handler_(std::move(handler)),
      context_{
          identity, SharedKeyRing(key_ring),
          FramePacker(options.datagram_bytes - kDatagramOverheadBytes, generate_random_integer()),
          options.datagram_bytes},
      receiver_(identity, context_.key_ring),
      sender_(add_socket(context_.sockets, std::move(socket)), identity.node_id, identity.session,
              context_.key_ring, context_.packer, context_.probed_size) {}

DatagramIo::~DatagramIo() {
  loop_.set_urgent_descriptor(-1);
  for (const auto& socket : std::span(context_.sockets).first(registered_socket_count_)) {
    loop_.remove_descriptor(socket->get_descriptor());
  }
}

Status DatagramIo::start() {
  UdpSockets& sockets = context_.sockets;
  const size_t max_thread_count =
      choose_max_thread_count(options_.send_offload, context_.identity.node_id);
  while (max_thread_count > 0 && sockets.size() < kSocketCount) {
    CIDREL_ASSIGN_OR_RETURN(auto socket, sockets.front()->open_sibling());
    add_socket(sockets, std::move(socket));
  }
  for (const auto& socket : sockets) {
    CIDREL_RETURN_IF_ERROR(loop_.add_descriptor(
        socket->get_descriptor(), EPOLLIN, [this, &socket](uint32_t) { receive_inline(*socket); }));
    ++registered_socket_count_;
  }
  if (sockets.size() == 1) loop_.set_urgent_descriptor(sockets.front()->get_descriptor());
  while (threads_.size() < max_thread_count) {
    CIDREL_ASSIGN_OR_RETURN(auto thread,
                            IoThread::start(context_, threads_.size(), options_.poll_mode, loop_));
    threads_.push_back(std::move(thread));
  }
  if (options_.send_offload == SendOffload::kOn) thread_count_ = threads_.size();
  return {};
}

void DatagramIo::queue_message(std::span<const PeerRoute> routes, ByteView message) {
  if (active_threads_.empty()) return sender_.queue_message(routes, message);
  for (const PeerRoute& route : routes) {
    SendLane& lane = send_lanes_[route.peer.value % send_lanes_.size()];
    IoThread& thread = choose_thread(lane);
    if (thread.queue_message(route, message)) {
      lane = {&thread, thread.get_queued_count()};
    } else {
      thread.flush_messages();
      sender_.queue_message({&route, 1}, message);
    }
  }
}

// A peer keeps its thread until that has sent its messages, and then takes the shortest queue.
IoThread& DatagramIo::choose_thread(const SendLane& lane) const {
  for (IoThread* thread : active_threads_) {
    if (thread == lane.thread && thread->get_sent_count() < lane.queued_count) return *thread;
  }
  return *std::ranges::min(active_threads_, {}, [](const IoThread* thread) {
    return thread->get_queued_count() - thread->get_sent_count();
  });
}

void DatagramIo::flush_messages() {
  for (IoThread* thread : active_threads_) thread->flush_messages();
  if (!sender_.has_messages()) return;
  const MonotonicTime start_time = read_monotonic_time();
  sender_.flush_messages();
  inline_work_time_ += read_monotonic_time() - start_time;
}

// The wait in the socket counts toward an injected delay. Otherwise a datagram would wait for this
// thread twice: before it is read, and when it is due.
void DatagramIo::receive_inline(const UdpSocket& socket) {
  const MonotonicTime start_time = read_monotonic_time();
  received_records_.clear();
  receiver_.receive_datagrams(socket, true, received_records_);
  inline_work_time_ += read_monotonic_time() - start_time;
  ByteView records = received_records_;
  deliver_records(records, records.size());
}

void DatagramIo::deliver_datagrams() {
  bool has_remainder = false;
  for (const auto& thread : threads_) {
    ByteView& records = thread->fetch_received_records();
    deliver_records(records, kMaxDeliveryBytes);
    has_remainder |= !records.empty();
  }
  // A call that began with a remainder has not fetched from that thread's ring.
  if (std::exchange(has_remainder_, has_remainder) || has_remainder) loop_.wake();
}

void DatagramIo::deliver_records(ByteView& records, size_t max_bytes) {
  const size_t end_size = records.size() - std::min(records.size(), max_bytes);
  for (ReceivedDatagram datagram; records.size() > end_size;) {
    const ByteView frames = take_sized_record(records, datagram);
    if (!datagram.rejection) {
      ++received_datagram_count_;
      received_byte_count_ += frames.size() + kDatagramOverheadBytes;
    }
    handler_(datagram, frames);
  }
}

MonotonicTime DatagramIo::supervise_threads(MonotonicTime now) {
  if (now >= next_check_time_ && !threads_.empty()) {
    next_check_time_ = read_monotonic_time() + kStallTimeout;
    if (options_.send_offload == SendOffload::kAuto && now - sample_time_ >= kSampleDuration) {
      update_thread_count(now);
    }
    std::vector<IoThread*> running_threads;
    for (const auto& thread : std::span(threads_).first(thread_count_)) {
      if (thread->check_progress()) {
        running_threads.push_back(thread.get());
      } else {
        takeover_count_ += std::ranges::count(active_threads_, thread.get());
        thread->flush_messages();
        thread->send_messages();
      }
    }
    // Sends are two thirds of the work. A thread that no other may join leaves the rest to the
    // loop.
    const bool are_threads_receiving =
        !running_threads.empty() &&
        (options_.send_offload == SendOffload::kOn || std::min(thread_limit_, threads_.size()) > 1);
    if (running_threads != active_threads_ || are_threads_receiving != are_threads_receiving_) {
      flush_messages();
      set_sockets_enabled(false);
      active_threads_ = running_threads;
      are_threads_receiving_ = are_threads_receiving;
      set_sockets_enabled(true);
    }
  }
  return thread_count_ > 0 ? next_check_time_ : kNever;
}

Duration DatagramIo::sum_work_time() const {
  Duration work_time = inline_work_time_;
  for (const auto& thread : threads_) work_time += thread->get_work_time();
  return work_time;
}

// The rule measures time and not datagrams, because a send that wakes its receiver costs three
// times as much as one that does not.
void DatagramIo::update_thread_count(MonotonicTime now) {
  const Duration work_time = sum_work_time();
  const double load = convert_to_seconds(work_time - std::exchange(sampled_work_time_, work_time)) /
                      convert_to_seconds(now - std::exchange(sample_time_, now));
  // A few samples can be a stall or the burst after one.
  average_load_ += (load - average_load_) / kAverageSampleCount;
  if (thread_count_ < threads_.size() && average_load_ > get_load_limit(thread_count_))
    ++thread_count_;
  thread_count_ = std::min(thread_count_, thread_limit_);
  if (thread_count_ == 0 || average_load_ > get_load_limit(thread_count_ - 1)) {
    shrink_time_ = now + kShrinkDelay;
  } else if (now >= shrink_time_) {
    --thread_count_;
    shrink_time_ = now + kShrinkDelay;
  }
}

void DatagramIo::set_sockets_enabled(bool is_enabled) {
  for (size_t index = 0; index < context_.sockets.size(); ++index) {
    const UdpSocket& socket = *context_.sockets[index];
    if (!are_threads_receiving_) {
      loop_.set_descriptor_enabled(socket.get_descriptor(), is_enabled);
    } else {
      active_threads_[index % active_threads_.size()]->set_socket_enabled(socket, is_enabled);
    }
  }
}

void DatagramIo::report_metrics(MetricSink& sink) const {
  using Counters = DatagramSender::Counters;
  const auto sum_counters = [this](SharedCounter Counters::* counter) {
    uint64_t sum = (sender_.get_counters().*counter).get_value();
    for (const auto& thread : threads_) sum += (thread->get_counters().*counter).get_value();
    return sum;
  };
  add_direction_counters(sink, {"network_datagrams_total", "Datagrams between nodes."},
                         sum_counters(&Counters::datagram_count), received_datagram_count_);
  add_direction_counters(sink, {"network_bytes_total", "UDP payload bytes between nodes."},
                         sum_counters(&Counters::byte_count), received_byte_count_);
  constexpr std::string_view kName = "network_sends_total";
  constexpr std::string_view kHelp = "Sends of one or more datagrams to one destination.";
  const uint64_t inline_send_count = sender_.get_counters().send_count.get_value();
  sink.add_counter({kName, kHelp, R"(thread="loop")"}, inline_send_count);
  sink.add_counter({kName, kHelp, R"(thread="sender")"},
                   sum_counters(&Counters::send_count) - inline_send_count);
  sink.add_gauge({"network_io_threads", "I/O threads in use."},
                 static_cast<double>(active_threads_.size()));
  sink.add_counter({"network_io_microseconds_total",
                    "Time spent on socket calls and cryptography, on all threads."},
                   sum_work_time() / 1us);
  sink.add_counter({"network_send_takeovers_total",
                    "Times that a stalled I/O thread lost its work to other threads."},
                   takeover_count_);

  uint64_t drop_count = 0;
  uint64_t send_error_count = 0;
  for (const auto& socket : context_.sockets) {
    drop_count += socket->read_drop_count();
    send_error_count += socket->get_send_error_count();
  }
  sink.add_counter({"network_receive_drops_total",
                    "Datagrams that the kernel dropped because a receive buffer was full."},
                   drop_count);
  sink.add_counter({"network_send_errors_total", "Sends that the kernel refused."},
                   send_error_count);
}

void add_direction_counters(MetricSink& sink, const MetricName& name, uint64_t sent_count,
                            uint64_t received_count) {
  sink.add_counter({name.name, name.help, R"(direction="sent")"}, sent_count);
  sink.add_counter({name.name, name.help, R"(direction="received")"}, received_count);
}

}  // namespace cidrel
