#include "net/link_emulator.h"

#include <algorithm>

namespace cidrel {
namespace {

constexpr size_t kMaxQueuedBytes = size_t{64} << 20;
constexpr size_t kMaxSpareBufferCount = 256;

size_t get_queued_size(ByteView frames) { return frames.size() + kDatagramOverheadBytes; }

}  // namespace

bool InboundLinks::has_faults() const {
  return others != LinkConditions{} || std::ranges::any_of(by_sender, [](const auto& entry) {
           return entry.second != LinkConditions{};
         });
}

void LinkEmulator::set_links(InboundLinks links) {
  links_ = std::move(links);
  is_active_ = links_.has_faults();
}

void LinkEmulator::enqueue_datagram(MonotonicTime arrival_time, NodeId sender, PeerId source,
                                    ByteView frames) {
  // Arrival times derive from two clock readings, whose noise must not reorder a link.
  MonotonicTime& last_arrival_time = last_arrival_times_[source.value % last_arrival_times_.size()];
  last_arrival_time = std::max(last_arrival_time, arrival_time);
  const auto entry = links_.by_sender.find(sender);
  const LinkConditions& conditions =
      entry == links_.by_sender.end() ? links_.others : entry->second;
  if (draw_event(conditions.loss_probability) || queued_bytes_ >= kMaxQueuedBytes) {
    ++drop_count_;
    return;
  }
  const int copy_count = draw_event(conditions.duplicate_probability) ? 2 : 1;
  for (int copy_index = 0; copy_index < copy_count; ++copy_index) {
    queue_.push_back({last_arrival_time + draw_delay(conditions), arrival_count_++, source});
    if (!spare_buffers_.empty()) {
      queue_.back().frames = std::move(spare_buffers_.back());
      spare_buffers_.pop_back();
    }
    queue_.back().frames.assign(frames);
    std::push_heap(queue_.begin(), queue_.end(), std::greater());
    queued_bytes_ += get_queued_size(frames);
  }
}

void LinkEmulator::deliver_due_datagrams(MonotonicTime now, const FrameHandler& handler) {
  while (get_next_delivery_time() <= now) {
    std::pop_heap(queue_.begin(), queue_.end(), std::greater());
    lateness_.record(now - queue_.back().delivery_time);
    handler(queue_.back().source, queue_.back().frames);
    queued_bytes_ -= get_queued_size(queue_.back().frames);
    if (spare_buffers_.size() < kMaxSpareBufferCount)
      spare_buffers_.push_back(std::move(queue_.back().frames));
    queue_.pop_back();
  }
}

bool LinkEmulator::draw_event(double probability) {
  return probability > 0 && std::bernoulli_distribution(probability)(random_);
}

Duration LinkEmulator::draw_delay(const LinkConditions& conditions) {
  Duration delay = conditions.delay;
  if (conditions.jitter > 0ns) {
    delay += std::chrono::duration_cast<Duration>(conditions.jitter *
                                                  std::exponential_distribution()(random_));
  }
  if (draw_event(conditions.spike_probability)) delay += conditions.spike;
  if (draw_event(conditions.reorder_probability)) delay += kReorderDelay;
  return delay;
}

void LinkEmulator::report_metrics(MetricSink& sink) const {
  sink.add_counter({"network_injected_drops_total", "Datagrams dropped by fault injection."},
                   drop_count_);
  sink.add_histogram({"network_injected_lateness_seconds",
                      "From the end of a datagram's injected delay to its delivery."},
                     lateness_);
}

}  // namespace cidrel
