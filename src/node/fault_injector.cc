#include "node/fault_injector.h"

#include <thread>

#include "base/logging.h"
#include "net/thread_task_runner.h"
#include "node/fault_file.h"

namespace cidrel {
namespace {

constexpr Duration kFileReadInterval = 200ms;
// As in a real network, a call across a cut link is retransmitted until it times out.
constexpr Duration kRetransmissionInterval = 200ms;

// For one direction of a call.
bool delivers_in_time(const LinkConditions& conditions, Duration call_timeout) {
  return conditions.loss_probability < 1 &&
         conditions.delay + conditions.jitter <= call_timeout / 2;
}

}  // namespace

FaultInjector::FaultInjector(const Config& config, std::string node_name, EventLoop& loop,
                             SoftwareClock& clock, UdpTransport& transport)
    : config_(config), node_name_(std::move(node_name)), clock_(clock), transport_(transport) {
  if (!config.enable_faults) return;
  log_event(LogLevel::kWarning, "faults_enabled", "fault injection is enabled");
  if (Result<FaultPlan> plan = read_fault_file(config)) {
    plan_ = *std::move(plan);
    apply_plan();
  } else {
    log_event(LogLevel::kWarning, "fault_file_ignored", "{}", plan.get_error().message);
  }
  file_reader_ = ThreadTaskRunnerFactory(loop).create_runner("faults", TaskPriority::kBackground);
  file_reader_->submit(
      [this, &loop, runner = file_reader_.get(), last_plan = plan_]() mutable {
        while (runner->pause_for(kFileReadInterval)) {
          const Result<FaultPlan> plan = read_fault_file(config_);
          if (!plan || *plan == last_plan) continue;
          last_plan = *plan;
          loop.post([this, last_plan] { std::ignore = merge_plan(last_plan); });
        }
      },
      nullptr);
}

Status FaultInjector::merge_plan(const FaultPlan& plan) {
  if (!config_.enable_faults) {
    return make_error("{} was started without enable_faults (--enable-faults)", node_name_);
  }
  FaultPlan merged_plan = plan_;
  merged_plan.merge_plan(plan);
  if (merged_plan == plan_) return {};
  {
    const std::lock_guard lock(mutex_);
    plan_ = std::move(merged_plan);
  }
  apply_plan();
  log_event(LogLevel::kInfo, "faults_changed", "the injected faults have changed");
  return {};
}

void FaultInjector::set_members(std::vector<NodeConfig> members) {
  members_ = std::move(members);
  if (config_.enable_faults) apply_plan();
}

void FaultInjector::apply_plan() {
  if (const FaultChange fault = plan_.get_clock_fault(node_name_); fault != clock_fault_) {
    clock_fault_ = fault;
    const MonotonicTime origin = read_monotonic_time() - (read_wall_time() - fault.wall_time);
    clock_.set_error(fault.clock_offset, fault.drift_ppm, origin);
  }

  // No node has an empty name, so only faults for all senders select it.
  InboundLinks links{.others = plan_.get_link_conditions("", node_name_)};
  NodeNames senders = plan_.list_named_nodes();
  senders.insert(node_name_);
  for (const std::string& sender : senders) {
    links.by_sender[find_node_id(members_, sender)] = plan_.get_link_conditions(sender, node_name_);
  }
  transport_.set_link_faults(std::move(links));
}

Status FaultInjector::emulate_link(const std::string& sender, const std::string& receiver) const {
  for (Duration elapsed{}; elapsed < kPeerCallTimeout; elapsed += kRetransmissionInterval) {
    LinkConditions conditions;
    {
      const std::lock_guard lock(mutex_);
      conditions = plan_.get_link_conditions(sender, receiver);
    }
    if (delivers_in_time(conditions, kPeerCallTimeout)) {
      std::this_thread::sleep_for(conditions.delay + conditions.jitter);
      return {};
    }
    std::this_thread::sleep_for(kRetransmissionInterval);
  }
  return make_system_error(ETIMEDOUT, "an injected fault cuts {} from {}", sender, receiver);
}

FaultPlan FaultInjector::copy_plan() const {
  const std::lock_guard lock(mutex_);
  return plan_;
}

bool permits_call(const FaultPlan& plan, const std::string& caller, const std::string& callee,
                  Duration timeout) {
  return delivers_in_time(plan.get_link_conditions(caller, callee), timeout) &&
         delivers_in_time(plan.get_link_conditions(callee, caller), timeout);
}

NodeId find_node_id(const std::vector<NodeConfig>& members, const std::string& name) {
  const auto replica = std::ranges::find(members, name, &NodeConfig::name);
  return replica == members.end() ? compute_proxy_node_id(name)
                                  : static_cast<NodeId>(replica - members.begin());
}

}  // namespace cidrel
