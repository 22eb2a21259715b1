#include "proxy/proxy_process.h"

#include <malloc.h>

#include <nlohmann/json.hpp>

#include "base/logging.h"
#include "config/release.h"
#include "node/node_runtime.h"
#include "os/entropy.h"
#include "os/resource_usage.h"
#include "protocol/membership/proxy_membership_selector.h"
#include "proxy/client_security.h"
#include "proxy/client_server.h"
#include "proxy/command_tracer.h"
#include "proxy/proxy_core.h"
#include "state/program_identity.h"

namespace cidrel {
namespace {

// Time for clients to read their last replies, after the last command has timed out.
constexpr Duration kDrainGracePeriod = 2s;

ProxyIdentity create_identity(const NodeRuntime& runtime) {
  return {.name = runtime.get_node_config().name,
          .cluster_id = runtime.get_config().cluster_id,
          .replica_count = runtime.get_membership().get_voter_count(),
          .incarnation = generate_random_integer()};
}

// Keeps the default bounds within half of the machine's or the control group's memory.
ProxyOptions fit_buffers_to_memory(ProxyOptions options) {
  const uint64_t max_bytes = measure_process_memory_space().total_bytes / 4;
  for (const auto bound :
       {&ProxyOptions::max_queued_bytes, &ProxyOptions::max_client_buffer_bytes}) {
    if (options.*bound == ProxyOptions().*bound)
      options.*bound = std::min(options.*bound, max_bytes);
  }
  return options;
}

class ProxyService : public NodeService {
 public:
  ProxyService(NodeRuntime& runtime, const SocketAddress& address,
               const StateMachine& state_machine)
      : runtime_(runtime),
        address_(address),
        supported_versions_(get_supported_versions(state_machine)),
        program_identity_(state_machine, runtime.get_config().storage.compatible_programs),
        core_(create_identity(runtime), fit_buffers_to_memory(runtime.get_config().proxy),
              runtime.get_config().protocol, state_machine, runtime.get_message_sender(),
              runtime.get_peer_rpc_client(), runtime.get_task_runner_factory(),
              runtime.read_clock()),
        server_(runtime, core_,
                fit_buffers_to_memory(runtime.get_config().proxy).max_client_buffer_bytes / 2) {
    core_.set_membership(runtime.read_clock(), runtime.get_membership(),
                         runtime.get_node_config().zone);
    core_.set_logged_program(
        program_identity_.get_logged_program(runtime.get_membership().versions));
    runtime.register_admin_method("trace", std::bind_front(&ProxyService::restart_tracing, this));
  }

  Status start_serving() {
    CIDREL_RETURN_IF_ERROR(reload_config(runtime_.get_config()));
    has_started_ = true;
    return server_.listen(address_);
  }

  void handle_message(ClockReading now, PeerId source, ByteView message) override {
    core_.handle_message(now, source, message);
  }

  MembershipFollower* get_membership_follower() override { return &membership_selector_; }

  MonotonicTime poll(ClockReading now) override {
    const MonotonicTime next_time = server_.poll(now);
    if (drain_end_time_ != kNever &&
        (server_.get_client_count() == 0 || now.monotonic >= drain_end_time_)) {
      runtime_.stop();
    }
    return std::min(next_time, drain_end_time_);
  }

  void add_status_fields(nlohmann::json& fields) const override {
    const ProxyStatus status = core_.get_status();
    fields["client_address"] = runtime_.get_node_config().client_address;
    fields["log_id"] = status.log_id;
    fields["fast_commits"] = status.fast_commits;
    fields["slow_commits"] = status.slow_commits;
    fields["connections"] = status.connection_count;
  }

  std::optional<std::string> describe_unreadiness() const override {
    const ProxyStatus status = core_.get_status();
    return status.is_ready ? std::nullopt : std::optional(status.reason);
  }

  void report_metrics(MetricSink& sink) const override {
    core_.report_metrics(sink);
    server_.report_metrics(sink);
  }

  void begin_shutdown(ClockReading now) override {
    log_event(LogLevel::kInfo, "proxy_draining", "draining {} connections",
              server_.get_client_count());
    drain_end_time_ =
        now.monotonic + runtime_.get_config().proxy.request_timeout + kDrainGracePeriod;
    server_.stop_listening();
    core_.start_draining(now);
  }

  Status reload_config(const Config& config) override {
    CIDREL_RETURN_IF_ERROR(check_client_security(config, address_));
    if (has_users_ && config.users.empty()) {
      return make_error(
          "refusing to remove the last user, which would give every new connection the role admin: "
          "add another user, or restart the proxy to serve without users");
    }
    CIDREL_ASSIGN_OR_RETURN(TlsContext tls_context, load_tls_context(config.proxy));
    // A start has no settings to keep, and must not depend on the clock.
    if (has_started_) {
      CIDREL_RETURN_IF_ERROR(check_certificate_validity(tls_context, server_.get_tls_context()));
    }
    server_.set_tls_context(std::move(tls_context));
    core_.replace_users(config.users);
    has_users_ = !config.users.empty();
    return {};
  }

 private:
  void adopt_membership(const Membership& membership) {
    if (Status status = check_version_support(membership.versions, supported_versions_); !status)
      return runtime_.stop(std::move(status));
    runtime_.set_membership(membership);
    core_.set_membership(runtime_.read_clock(), membership, runtime_.get_node_config().zone);
    core_.set_logged_program(program_identity_.get_logged_program(membership.versions));
  }

  Result<nlohmann::json> restart_tracing(const nlohmann::json& request) {
    nlohmann::json traces = nlohmann::json::array();
    for (const CommandTrace& trace :
         core_.get_tracer().restart_tracing(request.at("sample_interval").get<uint64_t>())) {
      traces.push_back(std::bit_cast<CommandTraceWords>(trace));
    }
    return nlohmann::json{{"traces", std::move(traces)}};
  }

  NodeRuntime& runtime_;
  const SocketAddress address_;
  const Versions supported_versions_;
  const ProgramIdentity program_identity_;
  ProxyCore core_;
  ClientServer server_;
  ProxyMembershipSelector membership_selector_{
      runtime_.get_membership(),
      [this] {
        const ProxyStatus status = core_.get_status();
        return ProxyMembershipSelector::ProxyLog{parse_log_id(status.log_id), status.is_ready};
      },
      std::bind_front(&ProxyService::adopt_membership, this),
      std::bind_front(&ProxyCore::add_replaced_log, &core_)};
  MonotonicTime drain_end_time_ = kNever;
  bool has_users_ = false;
  bool has_started_ = false;
};

// Otherwise each page of LOG.READ is mapped, faulted in, and unmapped on the event loop.
void keep_page_buffers_in_heap() {
  mallopt(M_MMAP_THRESHOLD, 8 << 20);
  mallopt(M_TRIM_THRESHOLD, 32 << 20);
}

}  // namespace

Status run_proxy_process(const Config& config, std::string_view name,
                         const StateMachine& state_machine) {
  keep_page_buffers_in_heap();
  CIDREL_ASSIGN_OR_RETURN(const NodeConfig node, config.find_proxy(name));
  CIDREL_ASSIGN_OR_RETURN(const SocketAddress address, resolve_listen_address(node.client_address));
  CIDREL_ASSIGN_OR_RETURN(const auto runtime, NodeRuntime::create(config, name, state_machine));
  ProxyService service(*runtime, address, state_machine);
  CIDREL_RETURN_IF_ERROR(service.start_serving());
  return runtime->run(service);
}

}  // namespace cidrel
