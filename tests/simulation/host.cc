#include "simulation/host.h"

#include "base/call_cancellation.h"
#include "node/fault_injector.h"
#include "node/membership_discovery.h"

namespace cidrel::simulation {
namespace {

constexpr size_t kSocketBufferMessages = 1000;

}  // namespace

Membership make_founders(uint32_t replica_count) {
  Membership membership;
  for (MemberSlot slot = 0; slot < replica_count; ++slot)
    membership.voters.push_back({.name = get_host_name(slot), .slot = slot});
  return membership;
}

Host::Host(HostEnvironment& environment, HostIndex index)
    : environment_(environment),
      world_(environment.world),
      rpc_client_(
          world_.get_scheduler(), environment.rpc_servers,
          [this](ReplicaIndex replica) {
            const Host* peer = environment_.hosts.at(replica);
            if (environment_.network.is_cut(index_, replica)) {
              // A task runs at one instant, so its later calls would not see the cut end.
              Scheduler& scheduler = world_.get_scheduler();
              // Nor can it see a cancellation that begins during the call.
              const Duration timeout = CallCancellation::is_call_cancelled()
                                           ? CallCancellation::kCheckInterval
                                           : Duration(kPeerCallTimeout);
              scheduler.add_blocking_time(std::max(scheduler.take_blocking_time(), timeout));
            }
            return peer && !is_crashing_ && !peer->is_paused() &&
                   environment_.network.can_connect(index_, replica);
          }),
      index_(index),
      name_(get_host_name(index)),
      peer_id_{index < kMaxReplicas ? index : index + kMaxHosts} {
  environment.hosts.at(index) = this;
  reset_monotonic_clock();
  environment.network.attach_host(
      index, [this](PeerId source, PeerId destination, const SharedBytes& message) {
        if (destination == peer_id_) receive_message(source, message);
      });
}

ClockReading Host::read_clock() const {
  const ClockReading exact = world_.get_scheduler().read_clock();
  const auto drift = static_cast<int64_t>(
      static_cast<double>((exact.monotonic - drift_origin_).count()) * drift_ppm_ * 1e-6);
  return {exact.monotonic + monotonic_offset_, exact.local + clock_offset_ + Duration(drift)};
}

void Host::start() {
  if (is_running_) return;
  world_.trace("{} starts", name_);
  world_.set_running_host(name_);
  ++start_count_;
  discovery_timer_ = {};
  if (index_ >= kMaxReplicas) peer_id_ = peer_id_ + kMaxHosts;
  runner_factory_.emplace(
      world_.get_scheduler(), [this] { request_poll(); },
      [this] { world_.set_running_host(name_); });
  runner_factory_->set_mean_delay(task_delay_);
  is_running_ = true;
  if (create_process()) request_poll();
}

MessageSender& Host::create_gate(const ClusterDefinition& definition,
                                 const Membership& membership) {
  MessageSender& transport = *this;
  return gate_.emplace(
      AgreementGate::Parameters{
          name_, "zone", index_ < kMaxReplicas, membership, list_cluster_settings(definition),
          [](PeerId peer) { return fmt::format("host-{}", get_host_index(peer)); },
          fmt::format("{}-{}", name_, start_count_),
          [this](const MembershipReport& report) {
            if (!get_membership_follower()->handle_announcement(report))
              discovery_timer_.request_discovery(read_clock().monotonic);
          },
          [this] {
            MembershipFollower* follower = get_membership_follower();
            return follower != nullptr ? follower->describe_log() : ReportedLog();
          }},
      transport);
}

void Host::start_discovery(DiscoveryTimer::Request request) {
  std::vector<MembershipReport> reports;
  if (index_ < kMaxReplicas) reports.push_back(std::move(request.own_report));
  Duration duration = 1ms;
  for (const Host* peer : std::span(environment_.hosts).first(kMaxReplicas)) {
    if (!peer || peer == this ||
        (!request.members.empty() &&
         std::ranges::count(request.members, peer->index_, &Member::slot) == 0)) {
      continue;
    }
    if (environment_.network.is_cut(index_, peer->index_) || peer->is_paused()) {
      duration = kDiscoveryTimeout;
    } else if (peer->is_running_ && !peer->is_crashing_) {
      MembershipReport report = peer->gate_->make_report();
      if (!report.log.has_unproven_seal) reports.push_back(std::move(report));
    }
  }
  world_.get_scheduler().schedule_after(duration, [this, reports, start_count = start_count_] {
    if (!is_running_ || is_crashing_ || start_count != start_count_) return;
    discovery_timer_.finish_discovery(read_clock().monotonic);
    request_poll();
    if (is_paused()) return;
    world_.set_running_host(name_);
    get_membership_follower()->handle_discovery(reports);
  });
}

void Host::crash() {
  if (!is_running_) return;
  world_.trace("{} crashes", name_);
  is_crashing_ = true;
  destroy_process();
  is_running_ = is_crashing_ = false;
  resume_time_ = {};
  poll_time_ = kNever;
  socket_buffer_.clear();
}

void Host::begin_crash(std::function<void()> finish_crash) {
  if (std::exchange(is_crashing_, true)) return;
  runner_factory_->suspend_until(kNever);
  world_.get_scheduler().schedule_after(
      0ns, [this, start_count = start_count_, finish = std::move(finish_crash)] {
        if (is_running_ && start_count == start_count_) finish();
      });
}

void Host::pause_for(Duration duration) {
  if (!is_running_ || is_crashing_) return;
  world_.trace("{} pauses for {} us", name_, duration / 1us);
  resume_time_ = std::max(resume_time_, world_.get_time() + duration);
  runner_factory_->suspend_until(resume_time_);
  request_poll();
}

void Host::set_clock_error(Duration offset, double drift_ppm) {
  world_.trace("{} has a clock error of {} us and {} ppm", name_, offset / 1us, drift_ppm);
  clock_offset_ = offset;
  drift_ppm_ = drift_ppm;
  drift_origin_ = world_.get_time();
}

void Host::stop_clock_drift() {
  if (drift_ppm_ == 0) return;
  set_clock_error(read_clock().local - world_.get_scheduler().read_clock().local, 0);
}

void Host::set_scheduling_delays(Duration poll_delay, Duration task_delay) {
  poll_delay_ = poll_delay;
  task_delay_ = task_delay;
  if (runner_factory_) runner_factory_->set_mean_delay(task_delay);
}

void Host::reset_monotonic_clock() {
  monotonic_offset_ =
      world_.get_random().draw_log_uniform(5s, 1000h) - world_.get_time().time_since_epoch();
}

void Host::charge_message(ByteView message, uint32_t copy_count) {
  if (time_per_byte_ == 0ns) return;
  busy_until_ =
      std::max(busy_until_, world_.get_time()) + std::ssize(message) * copy_count * time_per_byte_;
}

void Host::send(PeerId destination, ByteView message) {
  charge_message(message);
  if (!is_crashing_) environment_.network.send(peer_id_, destination, message);
}

void Host::multicast(ReplicaMask destinations, ByteView message) {
  charge_message(message, count_replicas(destinations));
  if (!is_crashing_) environment_.network.multicast(peer_id_, destinations, message);
}

void Host::receive_message(PeerId source, const SharedBytes& message) {
  if (!is_running_ || socket_buffer_.size() == kSocketBufferMessages) return;
  socket_buffer_.emplace_back(source, message);
  request_poll();
}

void Host::request_poll() {
  const MonotonicTime now = world_.get_time();
  if (poll_time_ <= now + poll_delay_) return;
  poll_time_ = now + Duration(world_.get_random().draw_below(2 * poll_delay_.count() + 1));
  arm_timer();
}

void Host::arm_timer() {
  const MonotonicTime time = std::max(poll_time_, get_runnable_time());
  if (time >= timer_time_) return;
  timer_time_ = time;
  world_.get_scheduler().schedule_at(time, [this, time] {
    if (time != timer_time_) return;
    timer_time_ = kNever;
    if (poll_time_ <= time && !is_paused()) run_iteration();
    arm_timer();
  });
}

void Host::run_iteration() {
  poll_time_ = kNever;
  if (!is_running_ || is_crashing_) return;
  world_.set_running_host(name_);
  // Like the real event loop, an iteration takes a bounded number of messages. So after a pause,
  // timeouts can be evaluated while heartbeats are still in the socket buffer.
  for (int count = 0; count < 64 && !socket_buffer_.empty(); ++count) {
    const auto& [source, bytes] = socket_buffer_.front();
    charge_message(*bytes);
    if (const auto message = gate_->admit_message(read_clock().monotonic, source, *bytes)) {
      handle_message(source, *message);
    }
    socket_buffer_.pop_front();
  }
  MonotonicTime wake_time = poll_process();
  if (!is_crashing_) {
    if (auto request = discovery_timer_.poll(read_clock().monotonic, *gate_))
      start_discovery(*std::move(request));
    wake_time = std::min(wake_time, discovery_timer_.get_due_time());
  }
  if (!socket_buffer_.empty()) request_poll();
  if (wake_time == kNever) return;
  const MonotonicTime now = world_.get_time();
  const bool is_ready = wake_time <= now + monotonic_offset_;
  poll_time_ = std::min(poll_time_, (is_ready ? now : wake_time - monotonic_offset_) + 1us);
}

}  // namespace cidrel::simulation
