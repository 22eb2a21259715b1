#include "net/send_scheduler.h"

#include <algorithm>
#include <numeric>

#include "net/poll_policy.h"
#include "os/threads.h"

namespace cidrel {
namespace {

constexpr Duration kSampleDuration = 10ms;
// Shares of one core. The rule measures time and not sends, because a send that wakes its
// receiver costs three times as much as one that does not.
constexpr double kStartSendShare = 0.45;
constexpr double kStopSendShare = 0.3;
constexpr uint64_t kMaxQueuedJobs = 8;
constexpr uint32_t kMinCoresForOffload = 8;

}  // namespace

SendScheduler::SendScheduler(const NetworkOptions& options, UdpSocket& socket, bool is_replica)
    : lanes_{Lane(socket, options.datagram_bytes), Lane(socket, options.datagram_bytes)},
      is_automatic_(options.send_offload == SendOffload::kAuto && is_replica &&
                    count_available_cores() >= kMinCoresForOffload) {
  for (Lane& lane : lanes_) {
    lane.is_offloading = options.send_offload == SendOffload::kOn;
    if (is_automatic_ || lane.is_offloading) {
      lane.thread =
          std::make_unique<SenderThread>(socket, options.datagram_bytes, options.poll_mode);
    }
  }
}

void SendScheduler::send_frames(MonotonicTime now, SendLane lane_id, const SendEnvelope& envelope,
                                ByteView frames) {
  if (is_automatic_ && now - sample_start_time_ >= kSampleDuration) update_offload_decision(now);
  Lane& lane = lanes_[static_cast<size_t>(lane_id)];
  if (lane.thread && (lane.is_offloading || lane.thread->count_queued_jobs() > 0) &&
      lane.thread->enqueue_frames(envelope, frames)) {
    offloaded_send_count_ += envelope.destination_count;
    return;
  }
  lane.inline_sender.send_frames(envelope, frames);
  inline_send_count_ += envelope.destination_count;
}

void SendScheduler::take_over_stalled_sends(MonotonicTime now) {
  for (Lane& lane : lanes_) {
    if (lane.thread && lane.thread->take_over_if_stalled(now, lane.inline_sender))
      ++takeover_count_;
  }
}

bool SendScheduler::is_backlogged() const {
  return std::ranges::any_of(lanes_, [](const Lane& lane) {
    return lane.thread && lane.thread->count_queued_jobs() > kMaxQueuedJobs;
  });
}

void SendScheduler::update_offload_decision(MonotonicTime now) {
  std::array<double, kSendLaneCount> core_shares{};
  std::ranges::transform(lanes_, core_shares.begin(), [&](Lane& lane) {
    const Duration send_time = lane.inline_sender.get_send_time() + lane.thread->get_send_time();
    return convert_to_seconds(send_time - std::exchange(lane.sample_start_send_time, send_time)) /
           convert_to_seconds(now - sample_start_time_);
  });
  const double total_share = std::reduce(core_shares.begin(), core_shares.end());
  for (size_t index = 0; index < kSendLaneCount; ++index) {
    Lane& lane = lanes_[index];
    const double threshold = lane.is_offloading ? kStopSendShare : kStartSendShare;
    lane.is_offloading = total_share >= threshold && core_shares[index] >= threshold / 2;
  }
  sample_start_time_ = now;
}

void SendScheduler::report_metrics(MetricSink& sink) const {
  constexpr std::string_view kName = "network_sends_total";
  constexpr std::string_view kHelp = "Sends of one or more datagrams to one destination.";
  sink.add_counter({kName, kHelp, R"(thread="loop")"}, inline_send_count_);
  sink.add_counter({kName, kHelp, R"(thread="sender")"}, offloaded_send_count_);
  sink.add_counter({"network_send_takeovers_total",
                    "Times that the event loop took over the sends of a stalled sender thread."},
                   takeover_count_);
}

}  // namespace cidrel
