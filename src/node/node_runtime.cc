#include "node/node_runtime.h"

#include <sys/signalfd.h>

#include <csignal>
#include <future>
#include <thread>

#include "config/address.h"
#include "config/config_changes.h"
#include "config/member_config.h"
#include "config/release.h"
#include "config/secrets.h"
#include "history/types/history_read.h"
#include "net/rpc_server.h"
#include "net/thread_task_runner.h"
#include "node/admin_client.h"
#include "node/agreement_gate.h"
#include "node/audited_calls.h"
#include "node/discovery_timer.h"
#include "node/json_log_writer.h"
#include "node/json_text.h"
#include "node/loop_placement.h"
#include "node/loop_stall_monitor.h"
#include "node/membership_discovery.h"
#include "node/membership_pusher.h"
#include "node/membership_wait.h"
#include "node/metric_snapshot.h"
#include "node/metrics_endpoint.h"
#include "node/proxy_registry.h"
#include "node/reload_relay.h"
#include "node/replica_directory.h"
#include "os/entropy.h"
#include "os/threads.h"
#include "protocol/membership/membership_relation.h"

namespace cidrel {
namespace {

using nlohmann::json;

constexpr Duration kPlacementInterval = PoolMember::kReportPeriod / 2;
constexpr Duration kMemberProbeInterval = 20ms;
constexpr Duration kMemberProbeTimeout = 2s;
constexpr Duration kAdminTimeout = 2s;
constexpr Duration kReloadStoreTimeout = 5s;
// Bounds the tasks that callers leave in the queue of a stalled loop.
constexpr int kMaxPendingLoopCalls = 256;

// Threads inherit the mask, so the signals reach only the returned descriptor.
Result<Descriptor> open_signal_descriptor() {
  // These then fail the system call, whose error names the cause.
  for (const int signal : {SIGPIPE, SIGXFSZ}) std::ignore = std::signal(signal, SIG_IGN);
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGTERM, SIGINT, SIGHUP}) sigaddset(&signals, signal);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  Descriptor descriptor(signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC));
  if (!descriptor.is_open()) return make_system_error(errno, "cannot create a signalfd");
  return descriptor;
}

Status check_same_cluster(const Config& running, const Config& reloaded,
                          const Membership& membership) {
  if (reloaded.cluster_id != running.cluster_id) {
    return make_error("{}: cluster_id changed from {} to {}", running.path, running.cluster_id,
                      reloaded.cluster_id);
  }
  if (membership.get_generation() == 0 && !begins_with_voters(reloaded, membership)) {
    return make_error("{}: the founding replicas' names or order changed; only their addresses may",
                      running.path);
  }
  return {};
}

Result<ClusterSettings> load_cluster_settings(const Config& config, std::string_view name,
                                              const StateMachine& state_machine) {
  ClusterDefinition definition{list_replica_names(config), &state_machine};
  if (config.find_replica_index(name)) {
    CIDREL_ASSIGN_OR_RETURN(definition.request_id_key, load_request_id_key(config));
    definition.durability = config.durability;
  }
  definition.compatible_programs = config.storage.compatible_programs;
  return list_cluster_settings(definition);
}

}  // namespace

class NodeRuntime::Implementation {
 public:
  Implementation(Config config, NodeConfig node, ClusterSettings settings,
                 Versions supported_versions, Descriptor signal_descriptor)
      : config_(std::move(config)),
        node_(std::move(node)),
        kind_(node_.is_replica() ? NodeKind::kReplica : NodeKind::kProxy),
        settings_(std::move(settings)),
        supported_versions_(supported_versions),
        signal_descriptor_(std::move(signal_descriptor)),
        log_writer_(STDERR_FILENO, node_.name) {
    set_log_sink(log_writer_.get_sink());
    set_audit_sink(log_writer_.get_audit_sink());
  }

  Status open_components(const std::optional<Membership>& stored) {
    CIDREL_ASSIGN_OR_RETURN(const SocketAddress address, resolve_listen_address(node_.address));
    if (stored && stored->find_member(node_.name)) {
      membership_ = *stored;
    } else if (kind_ == NodeKind::kReplica) {
      CIDREL_ASSIGN_OR_RETURN(membership_, wait_for_membership(reloaded_config_, node_.name,
                                                               stored.value_or(membership_),
                                                               address, signal_descriptor_.get()));
    }
    CIDREL_ASSIGN_OR_RETURN(const KeyRing key_ring,
                            load_cluster_key_ring(reloaded_config_, key_scope_));
    const std::vector<NodeConfig> members = list_slot_configs(reloaded_config_, membership_);
    if (const auto pool = choose_core_pool(config_, node_, count_available_cores()))
      pool_member_ = std::make_unique<PoolMember>(*pool);
    CIDREL_ASSIGN_OR_RETURN(loop_,
                            EventLoop::create(config_.network.poll_mode, pool_member_.get()));
    CIDREL_RETURN_IF_ERROR(loop_->add_descriptor(signal_descriptor_.get(), EPOLLIN,
                                                 [this](uint32_t) { handle_signal(); }));
    const UdpTransport::Parameters parameters{config_.network, find_node_id(members, node_.name),
                                              kMaxMembers, address};
    const auto handle_message = [this](MonotonicTime now, PeerId source, ByteView message) {
      const std::optional<ByteView> admitted = gate_->admit_message(now, source, message);
      if (admitted && (reload_relay_ ? reload_relay_->admit_message(now, source, *admitted)
                                     : reload_listener_->admit_message(now, source, *admitted))) {
        service_->handle_message(clock_.convert_to_reading(now), source, *admitted);
      }
    };
    CIDREL_ASSIGN_OR_RETURN(transport_,
                            UdpTransport::create(*loop_, parameters, key_ring, handle_message));
    gate_.emplace(
        AgreementGate::Parameters{
            node_.name, node_.zone, kind_ == NodeKind::kReplica, membership_, settings_,
            [this](PeerId peer) { return transport_->get_peer_address(peer).to_string(); },
            instance_id_, std::bind_front(&Implementation::handle_announcement, this),
            [this] { return follower_ != nullptr ? follower_->describe_log() : ReportedLog(); },
            supported_versions_,
            [this] { return follower_ != nullptr && follower_->is_founding(); },
            [this](const Versions& versions) {
              if (follower_ != nullptr) follower_->limit_founding_versions(versions);
            }},
        *transport_);
    // A proxy's clients leave it 128 descriptors, and only tools connect to this port.
    constexpr uint64_t kMaxProxyHandshakeCount = 32;
    const uint64_t max_handshake_count =
        std::min<uint64_t>(open_file_limit_ / 16 + 1,
                           kind_ == NodeKind::kProxy ? kMaxProxyHandshakeCount
                                                     : RpcServer::kMaxUnauthenticatedConnections);
    CIDREL_ASSIGN_OR_RETURN(rpc_server_, RpcServer::create(address, key_ring, max_handshake_count));
    rpc_server_->set_audit_actions(get_audit_action, describe_audited_request);
    rpc_server_->set_caller_check(std::bind_front(&Implementation::check_caller, this));
    rpc_server_->refuse_calls(fmt::format(
        "{} is starting as process {}{}", node_.name, getpid(),
        node_.is_replica() ? ": it is loading its checkpoint and replaying its log" : ""));
    runner_factory_.emplace(*loop_);
    fault_injector_.emplace(config_, node_.name, *loop_, clock_, *transport_);
    fault_injector_->set_members(members);
    replica_directory_.emplace(members, key_ring, *loop_, *transport_, *fault_injector_,
                               encode_values(select_settings(settings_, membership_)));
    // A proxy asks for a smaller page instead. A long call would outlast the read that needs it.
    if (kind_ == NodeKind::kProxy) replica_directory_->stop_extending_calls();
    reload_runner_ = runner_factory_->create_runner("reload", TaskPriority::kLatencySensitive);
    placement_runner_ =
        runner_factory_->create_runner("placement", TaskPriority::kLatencySensitive);
    if (config_.network.poll_mode != PollMode::kOff) {
      placement_runner_->submit(
          [runner = placement_runner_.get(), pool_member = pool_member_.get()] {
            while (runner->pause_for(kPlacementInterval)) {
              avoid_reserved_cores();
              if (pool_member != nullptr) pool_member->collect_reports(read_monotonic_time());
            }
          },
          {});
    }
    if (kind_ == NodeKind::kReplica) {
      proxy_registry_.emplace(node_.data_directory, *gate_, *runner_factory_,
                              read_monotonic_time());
      membership_pusher_.emplace(node_.name, *gate_, *transport_, *fault_injector_,
                                 *runner_factory_, read_monotonic_time());
      reload_relay_.emplace(node_.data_directory, *gate_, *runner_factory_);
      rpc_server_->register_method(kMembershipMethod,
                                   std::bind_front(&Implementation::answer_discovery, this));
      register_json_method("relay_reload", std::bind_front(&Implementation::relay_reload, this));
    } else {
      reload_listener_.emplace(*gate_, [this](ReloadId id) {
        reload_runner_->submit([this] { reload_and_log_failure(); },
                               [this, id] { reload_listener_->finish_reload(id); });
      });
    }
    register_common_methods();
    return {};
  }

  void set_membership(const Membership& membership) {
    {
      const std::lock_guard lock(membership_mutex_);
      membership_ = membership;
    }
    gate_->set_membership(membership);
    transport_->flush_messages();
    fault_injector_->set_members(list_slot_configs(config_, membership));
    reload_runner_->submit(
        [this] {
          const std::lock_guard lock(reload_mutex_);
          update_addresses();
        },
        nullptr);
  }

  Status run(NodeService& service) {
    service_ = &service;
    follower_ = service.get_membership_follower();
    status_sources_.insert(status_sources_.begin(), {loop_.get(), &service});
    rpc_server_->start();
    log_event(LogLevel::kInfo, "node_started", "serving at {} as process {}", node_.address,
              getpid());
    loop_->run([this] {
      transport_->deliver_messages();
      const ClockReading now = clock_.read();
      const MonotonicTime wake_time = service_->poll(now);
      if (proxy_registry_) proxy_registry_->save_changes(now.monotonic);
      gate_->poll(now.monotonic);
      if (membership_pusher_) membership_pusher_->poll(now.monotonic);
      if (auto request = discovery_timer_.poll(now.monotonic, *gate_))
        start_discovery(*std::move(request));
      const MonotonicTime transport_time = transport_->finish_iteration(now.monotonic);
      stall_monitor_.record_iteration(now.monotonic, wake_time);
      return std::min({wake_time, transport_time, discovery_timer_.get_due_time()});
    });
    if (kind_ == NodeKind::kProxy) gate_->announce_exit();
    transport_->flush_messages();
    replica_directory_->stop_extending_calls();
    rpc_server_->stop();
    if (exit_status_) {
      log_event(LogLevel::kInfo, "node_stopped", "stopped serving");
    } else {
      log_event(LogLevel::kError, "node_failed", "{}", exit_status_.get_error().message);
    }
    return exit_status_;
  }

  // For other threads. A `function` that has not started by the timeout still runs later.
  template <typename T>
  Result<T> call_on_loop(EventLoop& loop, Duration timeout, std::function<Result<T>()> function) {
    const auto promise = std::make_shared<std::promise<Result<T>>>();
    std::future<Result<T>> future = promise->get_future();
    if (pending_call_count_ < kMaxPendingLoopCalls) {
      ++pending_call_count_;
      loop.post([this, promise, task = std::move(function)] {
        --pending_call_count_;
        promise->set_value(task());
      });
    }
    if (future.wait_for(timeout) == std::future_status::ready) return future.get();
    return make_error("{} of {} did not respond within {} ms",
                      &loop == loop_.get() ? "the event loop" : "a worker thread", node_.name,
                      timeout / 1ms);
  }

  Result<json> fetch_status(Duration timeout) {
    json status{{"name", node_.name}, {"zone", node_.zone}, {"reachable", true},
                {"pid", getpid()},    {"ready", true},      {"reason", ""}};
    CIDREL_ASSIGN_OR_RETURN(const StatusSources sources, fetch_status_sources(timeout));
    for (const BoundStatusSource& bound : sources) {
      CIDREL_ASSIGN_OR_RETURN(status, call_on_loop<json>(*bound.loop, timeout, [=, this] {
                                return extend_status(*bound.source, status);
                              }));
    }
    return status;
  }

  Result<MetricSnapshot> fetch_metrics(Duration timeout) {
    MetricSnapshot snapshot;
    CIDREL_ASSIGN_OR_RETURN(const StatusSources sources, fetch_status_sources(timeout));
    for (const BoundStatusSource& bound : sources) {
      const Result<MetricSnapshot> part = call_on_loop<MetricSnapshot>(
          *bound.loop, timeout, [=, this] { return collect_metrics(*bound.source); });
      if (!part) return part.get_error();
      part->report_metrics(snapshot);
    }
    return snapshot;
  }

  // `handler` runs on a thread of the RPC server.
  void register_json_method(std::string_view method, AdminHandler handler) {
    rpc_server_->register_admin_method(
        method, [json_handler = std::move(handler)](ByteView text) -> Result<Bytes> {
          CIDREL_ASSIGN_OR_RETURN(const json request, parse_json(text));
          const Result<json> response = json_handler(request);
          // AdminClient tells a refusal from a failed call by the absence of an error number.
          if (!response) return Error{response.get_error().message};
          return format_json(*response);
        });
  }

 private:
  friend class NodeRuntime;

  struct BoundStatusSource {
    EventLoop* loop;
    const StatusSource* source;
  };
  using StatusSources = std::vector<BoundStatusSource>;

  // For any thread.
  Membership copy_membership() {
    const std::lock_guard lock(membership_mutex_);
    return membership_;
  }

  // Blocks. Returns the last reloaded file, with every replica that this node can name.
  Config collect_discovery_tables() {
    std::unique_lock lock(reload_mutex_);
    Config config = add_member_tables(reloaded_config_, copy_membership());
    lock.unlock();
    // A node that was cut off during a move may know the new members only from its present file.
    if (const Result<Config> file = load_config(config_.path);
        file && file->cluster_id == config.cluster_id) {
      for (const NodeConfig& replica : file->replicas) {
        if (!config.find_replica_index(replica.name)) config.replicas.push_back(replica);
      }
    }
    return config;
  }

  void handle_announcement(const MembershipReport& report) {
    if (follower_ != nullptr && !follower_->handle_announcement(report))
      discovery_timer_.request_discovery(read_monotonic_time());
  }

  void start_discovery(DiscoveryTimer::Request request) {
    if (follower_ == nullptr) return;
    if (!discovery_runner_)
      discovery_runner_ = runner_factory_->create_runner("discovery", TaskPriority::kBackground);
    const auto reports = std::make_shared<std::vector<MembershipReport>>();
    discovery_runner_->submit(
        [this, reports, members = std::move(request.members), membership = gate_->get_membership(),
         key_ring = transport_->get_key_ring()] {
          RpcClient client(key_ring);
          client.limit_packet_size(transport_->get_probed_size());
          const FaultPlan plan = fault_injector_->copy_plan();
          std::vector<std::string> loading_names;
          *reports = fetch_membership_reports(
              client, collect_discovery_tables(), kDiscoveryTimeout,
              [&](const std::string& peer) {
                // The file's other replicas may have succeeded the silent members.
                return peer != node_.name &&
                       (members.empty() || !membership.find_member(peer) ||
                        std::ranges::count(members, peer, &Member::name) > 0) &&
                       permits_call(plan, node_.name, peer, kDiscoveryTimeout);
              },
              &loading_names);
          // An unfinished takeover waits for them. A report without a view says no more than that.
          if (kind_ != NodeKind::kReplica || !is_provisional(membership)) return;
          for (const std::string& name : loading_names) reports->push_back({membership, {name}});
        },
        [this, reports, own_report = std::move(request.own_report)] {
          discovery_timer_.finish_discovery(read_monotonic_time());
          drop_unproven_reports(*reports);
          if (kind_ == NodeKind::kReplica) reports->push_back(own_report);
          follower_->handle_discovery(std::move(*reports));
        });
  }

  // On a thread of the RPC server.
  Result<Bytes> answer_discovery(ByteView request) {
    if (request != kReportRequest) return encode_values(copy_membership());
    // A stalled replica still names the members.
    const Result<MembershipReport> report = call_on_loop<MembershipReport>(
        *loop_, kDiscoveryTimeout / 2, [this] { return gate_->make_report(); });
    return encode_discovery_answer(report ? *report : MembershipReport{copy_membership()});
  }

  // A member's agreement confirms this node's Membership, but emptied founders agree on a guess.
  bool needs_offer() const {
    return gate_->get_agreement_time() == MonotonicTime::min() ||
           (kind_ == NodeKind::kReplica && gate_->get_membership().get_generation() == 0 &&
            gate_->make_report().log.lineage.id == LogId{});
  }

  // On a thread of the RPC server.
  Result<Bytes> receive_offer(ByteView request) {
    const Result<Membership> successor = decode_membership_offer(request, kRemovedReceiverName);
    CIDREL_ASSIGN_OR_RETURN(Membership membership,
                            successor ? successor : decode_membership_offer(request, node_.name));
    const MembershipReport report{.membership = std::move(membership),
                                  .is_unsolicited = true,
                                  .is_for_removed_member = successor.is_ok()};
    CIDREL_RETURN_IF_ERROR(call_on_loop<std::monostate>(*loop_, kAdminTimeout, [this, report] {
      if (report.is_for_removed_member ? kind_ == NodeKind::kReplica : needs_offer())
        handle_announcement(report);
      return Status();
    }));
    return Bytes();
  }

  // Blocks, and needs `reload_mutex_`.
  void update_addresses() {
    replica_directory_->set_replicas(list_slot_configs(reloaded_config_, copy_membership()));
  }

  void add_membership_fields(json& status) const {
    const Membership& membership = gate_->get_membership();
    status["release"] = get_release_name();
    status["cluster_version"] = membership.versions.cluster;
    status["max_cluster_version"] = supported_versions_.cluster;
    status["execution_version"] = membership.versions.execution;
    status["max_execution_version"] = supported_versions_.execution;
    status["generation"] = membership.get_generation();
    status["voters"] = list_member_names(membership.voters);
    status["learners"] = list_member_names(membership.learners);
    if (kind_ == NodeKind::kProxy || membership.get_generation() == 0) return;
    for (const Member& member : membership.list_members()) {
      status["known_members"].push_back({{"id", member.get_id()},
                                         {"name", member.name},
                                         {"zone", member.zone},
                                         {"address", member.address}});
    }
  }

  // A request can precede run(), which completes the list.
  Result<StatusSources> fetch_status_sources(Duration timeout) {
    return call_on_loop<StatusSources>(*loop_, timeout, [this] { return status_sources_; });
  }

  json extend_status(const StatusSource& source, json status) const {
    if (const auto reason = source.describe_unreadiness()) {
      // An earlier reason, such as a lag, may be a mere effect of this one.
      const std::string earlier_reason = status["reason"];
      status["ready"] = false;
      status["reason"] = earlier_reason.empty() ? *reason : earlier_reason + "; " + *reason;
    }
    source.add_status_fields(status);
    if (&source == service_) {
      status["key_fingerprints"] = transport_->get_key_ring().list_fingerprints();
      add_agreement_fields(status);
      add_membership_fields(status);
    }
    return status;
  }

  std::vector<std::string> list_mismatches(MonotonicTime now, bool includes_proxies) const {
    std::vector<std::string> mismatches = gate_->list_mismatches(now, includes_proxies);
    std::ranges::move(transport_->get_sessions().list_old_senders(now, includes_proxies),
                      std::back_inserter(mismatches));
    return mismatches;
  }

  void add_agreement_fields(json& status) const {
    const MonotonicTime now = read_monotonic_time();
    status["instance_id"] = instance_id_;
    for (const ClusterSetting& setting : gate_->get_settings())
      status["settings"][setting.name] = setting.value;
    Membership finalized = gate_->get_membership();
    finalized.versions = supported_versions_;
    for (const ClusterSetting& setting : select_settings(settings_, finalized))
      status["finalized_settings"][setting.name] = setting.value;
    status["mismatches"] = list_mismatches(now, true);
    status["active_replicas"] = gate_->list_active_replicas(now);
    if (proxy_registry_) {
      for (const auto& proxy : gate_->list_proxies(now, AgreementGate::kActivityTimeout)) {
        status["active_proxies"][proxy.address] = proxy.instance_id;
      }
      for (const auto& [address, name, zone, instance_id] : proxy_registry_->list_proxies(now)) {
        status["known_proxies"].push_back(
            {{"name", name}, {"zone", zone}, {"address", address}, {"instance_id", instance_id}});
      }
      status["exited_proxies"] = proxy_registry_->list_exited_proxies();
    }
    // To the service, replicas that disagree are merely silent.
    const std::vector<std::string> mismatches = list_mismatches(now, false);
    if (status["ready"] == false && !mismatches.empty()) {
      status["reason"] =
          fmt::format("settings mismatch with {} of {} replicas: {}; {}", mismatches.size(),
                      gate_->get_membership().list_members().size(), mismatches.front(),
                      status["reason"].get<std::string>());
    }
  }

  // On the RPC server's I/O thread.
  Status check_caller(std::string_view method, KeyScope scope, ByteView caller_settings) {
    if (kind_ == NodeKind::kReplica && scope == KeyScope::kProxy && method != kHistoryReadMethod &&
        method != kMembershipMethod) {
      return make_error("method {:?} of {} needs the cluster key, not the proxy key", method,
                        node_.name);
    }
    if (!requires_agreement(method)) return {};
    // Release 0.1.0 sends no settings.
    const ClusterSettings settings = decode_value<ClusterSettings>(caller_settings)
                                         .value_or(ClusterSettings{{"message_version", "4"}});
    const ClusterSettings own_settings = select_settings(settings_, copy_membership());
    const std::string mismatch = describe_mismatch(
        "the caller", omit_added_replicas(settings, own_settings), node_.name, own_settings);
    if (mismatch.empty()) return {};
    if (mismatch_log_limiter_.admit_event(read_monotonic_time())) {
      log_event(LogLevel::kError, "settings_mismatch", "{}; its calls are refused", mismatch);
    }
    return make_error("settings mismatch: {}", mismatch);
  }

  bool is_in_other_zone(PeerId peer) const {
    const std::string_view zone = gate_->get_peer_zone(peer);
    return !zone.empty() && zone != node_.zone;
  }

  MetricSnapshot collect_metrics(const StatusSource& source) {
    MetricSnapshot snapshot;
    source.report_metrics(snapshot);
    if (&source == service_) {
      loop_->report_metrics(snapshot);
      stall_monitor_.report_metrics(snapshot);
      transport_->report_metrics(snapshot);
      rpc_server_->report_metrics(snapshot);
      cross_zone_bytes_ += transport_->get_sessions().collect_received_bytes(
          std::bind_front(&Implementation::is_in_other_zone, this));
      snapshot.add_counter({"network_cross_zone_bytes_total",
                            "UDP payload bytes received from nodes in other zones."},
                           cross_zone_bytes_);
      snapshot.add_gauge(
          {"mismatched_peers", "Nodes whose messages are refused for their settings."},
          static_cast<double>(list_mismatches(read_monotonic_time(), true).size()));
    }
    return snapshot;
  }

  Result<json> reach_member(const json& request) {
    const Membership membership = copy_membership();
    const auto name = request.find("name");
    const Member* member = name != request.end() && name->is_string()
                               ? membership.find_member(name->get<std::string>())
                               : nullptr;
    if (member == nullptr)
      return make_error("generation {} has no such member", membership.get_generation());
    if (member->name == node_.name) return json::object();
    const MonotonicTime start_time = read_monotonic_time();
    CIDREL_RETURN_IF_ERROR(replica_directory_->call(member->slot, kMembershipMethod, {}));
    for (const MonotonicTime deadline = read_monotonic_time() + kMemberProbeTimeout;
         read_monotonic_time() < deadline; std::this_thread::sleep_for(kMemberProbeInterval)) {
      const auto probe_member = [this, slot = member->slot, start_time]() -> Result<bool> {
        return gate_->probe_member(slot, start_time);
      };
      CIDREL_ASSIGN_OR_RETURN(const bool has_answered,
                              call_on_loop<bool>(*loop_, kAdminTimeout, probe_member));
      if (has_answered) return json::object();
    }
    return make_error("it answers over TCP, but not over UDP within {} s",
                      kMemberProbeTimeout / 1s);
  }

  void register_common_methods() {
    register_json_method("status", [this](const json&) { return fetch_status(kAdminTimeout); });
    register_json_method("reach_member", std::bind_front(&Implementation::reach_member, this));
    rpc_server_->register_admin_method(kOfferMembershipMethod,
                                       std::bind_front(&Implementation::receive_offer, this));
    for (const std::string_view method : kAuditOnlyMethods)
      register_json_method(method, [](const json&) { return json::object(); });
    register_json_method("metrics", [this](const json&) -> Result<json> {
      CIDREL_ASSIGN_OR_RETURN(const MetricSnapshot snapshot, fetch_metrics(kAdminTimeout));
      return snapshot.convert_to_json();
    });
    register_json_method("reload", [this](const json& request) -> Result<json> {
      const Result<Config> reloaded = reload_files();
      if (const auto id = request.find("reload_id");
          reload_listener_ && id != request.end() && id->is_number_unsigned()) {
        loop_->post(
            [this, reload_id = id->get<ReloadId>()] { reload_listener_->record_call(reload_id); });
      }
      if (!reloaded) return reloaded.get_error();
      const Config& config = *reloaded;
      CIDREL_ASSIGN_OR_RETURN(json response, fetch_status(kAdminTimeout));
      response["running_settings"] = list_startup_settings(config_, node_.name);
      response["file_settings"] = list_startup_settings(config, node_.name);
      response["reloadable_settings"] =
          list_reloadable_settings(add_member_tables(config, copy_membership()), kind_);
      return response;
    });
    register_json_method("fault", [this](const json& request) -> Result<json> {
      CIDREL_ASSIGN_OR_RETURN(const FaultPlan plan, FaultPlan::parse(format_json(request)));
      CIDREL_RETURN_IF_ERROR(call_on_loop<std::monostate>(
          *loop_, kAdminTimeout, [this, plan] { return fault_injector_->merge_plan(plan); }));
      return json::object();
    });
  }

  void handle_signal() {
    signalfd_siginfo signal{};
    if (read(signal_descriptor_.get(), &signal, sizeof(signal)) != sizeof(signal)) return;
    if (signal.ssi_signo == SIGHUP) {
      if (is_reload_queued_.exchange(true)) return;
      reload_runner_->submit(
          [this] {
            is_reload_queued_ = false;
            reload_and_log_failure();
          },
          nullptr);
    } else if (std::exchange(is_shutting_down_, true)) {
      loop_->stop();
    } else {
      log_event(LogLevel::kInfo, "shutdown_started", "received signal {}", signal.ssi_signo);
      service_->begin_shutdown(clock_.read());
    }
  }

  // On a thread of the RPC server.
  Result<json> relay_reload(const json& request) {
    using StoreFuture = std::shared_future<Status>;
    const auto record_reload = [this, request]() -> Result<StoreFuture> {
      try {
        return reload_relay_->record_reload(request.at("reload_id").get<ReloadId>(),
                                            request.at("proxies").get<std::vector<std::string>>());
      } catch (const json::exception& exception) {
        return make_error("malformed request: {}", exception.what());
      }
    };
    CIDREL_ASSIGN_OR_RETURN(const StoreFuture future,
                            call_on_loop<StoreFuture>(*loop_, kAdminTimeout, record_reload));
    if (future.wait_for(kReloadStoreTimeout) != std::future_status::ready) {
      return make_error("{} did not store the reload within {} s", node_.name,
                        kReloadStoreTimeout / 1s);
    }
    CIDREL_RETURN_IF_ERROR(future.get());
    return json::object();
  }

  void reload_and_log_failure() {
    if (const Result<Config> config = reload_files(); !config) {
      log_event(LogLevel::kError, "reload_failed", "{}", config.get_error().message);
    }
  }

  // Blocks, so it runs off the loop's thread.
  Result<Config> reload_files() {
    const std::lock_guard lock(reload_mutex_);
    CIDREL_ASSIGN_OR_RETURN(Config config, load_config(config_.path));
    CIDREL_RETURN_IF_ERROR(check_same_cluster(config_, config, copy_membership()));
    if (!config.find_node(node_.name)) config.proxies.push_back(node_);
    CIDREL_ASSIGN_OR_RETURN(const KeyRing key_ring, load_cluster_key_ring(config, key_scope_));
    // The service goes first, because nothing may change if it refuses the file.
    const auto apply_on_loop = [this, config, key_ring]() -> Status {
      CIDREL_RETURN_IF_ERROR(service_->reload_config(config));
      transport_->set_key_ring(key_ring);
      rpc_server_->set_key_ring(key_ring);
      replica_directory_->set_key_ring(key_ring);
      return {};
    };
    CIDREL_RETURN_IF_ERROR(call_on_loop<std::monostate>(*loop_, kAdminTimeout, apply_on_loop));
    reloaded_config_ = config;
    update_addresses();
    for (const std::string& difference :
         list_setting_differences(list_startup_settings(config_, node_.name),
                                  list_startup_settings(config, node_.name))) {
      log_event(LogLevel::kWarning, "setting_not_applied", "until the next start, {}", difference);
    }
    log_event(LogLevel::kInfo, "configuration_reloaded", "key fingerprints: {}",
              fmt::join(key_ring.list_fingerprints(), ", "));
    return config;
  }

  const Config config_;
  const NodeConfig node_;
  const NodeKind kind_;
  const KeyScope key_scope_ = kind_ == NodeKind::kProxy ? KeyScope::kProxy : KeyScope::kCluster;
  const ClusterSettings settings_;  // For select_settings().
  const Versions supported_versions_;
  std::mutex membership_mutex_;
  Membership membership_ = make_founding_membership(config_);  // A copy of the gate's.
  DiscoveryTimer discovery_timer_;
  // Tells processes apart that have the same name and PID on different hosts.
  const std::string instance_id_ = fmt::format("{:016x}", generate_random_integer());
  LogLimiter mismatch_log_limiter_;
  const IoThreadLimits io_thread_limits_ = choose_io_thread_limits(config_, node_);
  const uint64_t open_file_limit_ = raise_open_file_limit();
  const Descriptor signal_descriptor_;
  JsonLogWriter log_writer_;
  SoftwareClock clock_;
  NodeService* service_ = nullptr;
  MembershipFollower* follower_ = nullptr;
  StatusSources status_sources_;
  LoopStallMonitor stall_monitor_;
  uint64_t cross_zone_bytes_ = 0;
  Status exit_status_;
  bool is_shutting_down_ = false;
  std::atomic<int> pending_call_count_ = 0;
  std::atomic<bool> is_reload_queued_ = false;
  std::mutex reload_mutex_;
  Config reloaded_config_ = config_;

  // Each of these uses only the ones before it, once run() has stopped the RPC server.
  std::unique_ptr<PoolMember> pool_member_;
  std::unique_ptr<EventLoop> loop_;
  std::optional<ThreadTaskRunnerFactory> runner_factory_;
  std::unique_ptr<UdpTransport> transport_;
  std::optional<AgreementGate> gate_;
  std::unique_ptr<RpcServer> rpc_server_;
  std::optional<FaultInjector> fault_injector_;
  std::optional<ReplicaDirectory> replica_directory_;
  std::optional<ProxyRegistry> proxy_registry_;
  std::optional<MembershipPusher> membership_pusher_;
  std::optional<ReloadRelay> reload_relay_;
  std::optional<ReloadListener> reload_listener_;
  std::unique_ptr<TaskRunner> reload_runner_;
  std::unique_ptr<TaskRunner> placement_runner_;
  std::unique_ptr<TaskRunner> discovery_runner_;
};

Result<std::unique_ptr<NodeRuntime>> NodeRuntime::create(
    const Config& config, std::string_view name, const StateMachine& state_machine,
    const std::optional<Membership>& membership) {
  CIDREL_ASSIGN_OR_RETURN(NodeConfig node, config.find_node(name));
  CIDREL_ASSIGN_OR_RETURN(ClusterSettings settings,
                          load_cluster_settings(config, name, state_machine));
  CIDREL_ASSIGN_OR_RETURN(Descriptor signal_descriptor, open_signal_descriptor());
  expand_descriptor_table(raise_open_file_limit());
  auto implementation = std::make_unique<Implementation>(
      config, std::move(node), std::move(settings), get_supported_versions(state_machine),
      std::move(signal_descriptor));
  CIDREL_RETURN_IF_ERROR(implementation->open_components(membership));
  return std::unique_ptr<NodeRuntime>(new NodeRuntime(std::move(implementation)));
}

NodeRuntime::NodeRuntime(std::unique_ptr<Implementation> implementation)
    : implementation_(std::move(implementation)) {}

NodeRuntime::~NodeRuntime() = default;

const Config& NodeRuntime::get_config() const { return implementation_->config_; }

const NodeConfig& NodeRuntime::get_node_config() const { return implementation_->node_; }

const ClusterSettings& NodeRuntime::get_cluster_settings() const {
  return implementation_->gate_->get_settings();
}

const Membership& NodeRuntime::get_membership() const {
  return implementation_->gate_->get_membership();
}

void NodeRuntime::set_membership(const Membership& membership) {
  implementation_->set_membership(membership);
}

uint64_t NodeRuntime::get_open_file_limit() const { return implementation_->open_file_limit_; }

ClockReading NodeRuntime::read_clock() const { return implementation_->clock_.read(); }

EventLoop& NodeRuntime::get_event_loop() { return *implementation_->loop_; }

MessageSender& NodeRuntime::get_message_sender() { return *implementation_->gate_; }

void NodeRuntime::flush_messages() { implementation_->transport_->flush_messages(); }

void NodeRuntime::set_replica_role(bool is_leading_without_deadlines, bool is_relaying) {
  const IoThreadLimits& limits = implementation_->io_thread_limits_;
  implementation_->transport_->set_io_thread_limit(is_leading_without_deadlines ? limits.leader
                                                   : is_relaying                ? limits.zone_relay
                                                                                : limits.follower);
}

TaskRunnerFactory& NodeRuntime::get_task_runner_factory() {
  return *implementation_->runner_factory_;
}

PeerRpcClient& NodeRuntime::get_peer_rpc_client() { return *implementation_->replica_directory_; }

RpcRegistry& NodeRuntime::get_rpc_registry() { return *implementation_->rpc_server_; }

void NodeRuntime::register_admin_method(std::string_view method, AdminHandler handler,
                                        EventLoop* loop) {
  if (loop == nullptr) loop = &get_event_loop();
  Implementation* runtime = implementation_.get();
  runtime->register_json_method(
      method, [runtime, loop, loop_handler = std::move(handler)](const json& request) {
        return runtime->call_on_loop<json>(
            *loop, kAdminTimeout, [loop_handler, request]() -> Result<json> {
              try {
                return loop_handler(request);
              } catch (const json::exception& exception) {
                return make_error("malformed request: {}", exception.what());
              }
            });
      });
}

void NodeRuntime::add_status_source(EventLoop& loop, const StatusSource& source) {
  implementation_->status_sources_.push_back({&loop, &source});
}

Status NodeRuntime::run(NodeService& service) {
  CIDREL_ASSIGN_OR_RETURN(const auto metrics_endpoint, start_metrics_endpoint(*this));
  return implementation_->run(service);
}

void NodeRuntime::stop(Status status) {
  if (implementation_->exit_status_) implementation_->exit_status_ = std::move(status);
  implementation_->loop_->stop();
}

Result<json> NodeRuntime::fetch_status(Duration timeout) {
  return implementation_->fetch_status(timeout);
}

Status NodeRuntime::fetch_metrics(MetricSink& sink, Duration timeout) {
  CIDREL_ASSIGN_OR_RETURN(const MetricSnapshot snapshot, implementation_->fetch_metrics(timeout));
  snapshot.report_metrics(sink);
  return {};
}

}  // namespace cidrel
