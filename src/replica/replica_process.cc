#include "replica/replica_process.h"

#include <nlohmann/json.hpp>
#include <thread>

#include "base/huge_page_allocator.h"
#include "base/logging.h"
#include "clock/software_clock.h"
#include "config/member_config.h"
#include "config/release.h"
#include "config/secrets.h"
#include "disk/data_layout.h"
#include "disk/file_util.h"
#include "disk/posix_file_system.h"
#include "net/interrupt_core_poller.h"
#include "node/heap_prefaulter.h"
#include "node/membership_discovery.h"
#include "node/node_runtime.h"
#include "os/entropy.h"
#include "protocol/membership/generation_entry.h"
#include "replica/bootstrap_record.h"
#include "replica/directory_membership.h"
#include "replica/disk_wait_reporter.h"
#include "replica/execution_thread.h"
#include "replica/memory_budget.h"
#include "replica/replica_config.h"
#include "replica/replica_status_json.h"
#include "replica/storage_status_source.h"
#include "storage/checkpoint/write_digest.h"

namespace cidrel {
namespace {

using nlohmann::json;

constexpr Duration kHandoverTimeout = 2s;
// For peers that were started together with this replica.
constexpr Duration kPeerStartTimeout = 3s;
// Release 0.3.0 wrote this file while a peer discarded request IDs.
constexpr std::string_view kIdLossPlanFileName = "id-loss-plan";

LossPlan parse_loss_plan(const json& request) {
  return {.view = View{request.at("view").get<uint64_t>()},
          .lineage = parse_lineage_fields(request),
          .incarnations = {request.value("incarnations", PerReplica<uint32_t>{})}};
}

// On a thread of the RPC server. Fails unless the checkpoint has the record of each later write.
Result<Bytes> get_request_hash(const CheckpointStore& store, ByteView request) {
  const std::optional<Position> position = decode_value<Position>(request);
  if (!position) return make_error("the request of {} bytes is malformed", request.size());
  if (*position == Position()) return encode_values(Hash128());
  const CheckpointPin manifest = store.pin_published();
  std::vector<Hash128> hashes;
  if (manifest && manifest->summary.position >= *position) {
    const HashPoint anchor{manifest->summary.position, manifest->summary.request_hash};
    CIDREL_ASSIGN_OR_RETURN(hashes, derive_request_hashes(store, {*position, *position}, anchor));
  }
  if (hashes.empty()) return make_error("the checkpoint has no hash at position {}", *position);
  return encode_values(hashes.front());
}

class ReplicaService final : public NodeService {
 public:
  ReplicaService(NodeRuntime& runtime, ReplicaNode& node, ExecutionThread& execution_thread,
                 BootstrapRecord& bootstrap_record, FileSystem& file_system)
      : runtime_(runtime),
        loop_(runtime.get_event_loop()),
        node_(node),
        execution_thread_(execution_thread),
        bootstrap_record_(bootstrap_record),
        file_system_(file_system),
        disk_wait_reporter_(list_member_names(runtime.get_membership().voters)),
        heap_prefaulter_(runtime.get_task_runner_factory()) {
    const Config& config = runtime.get_config();
    if (config.durability == Durability::kDisk && (config.network.poll_mode == PollMode::kAuto ||
                                                   config.network.poll_mode == PollMode::kOn)) {
      interrupt_core_poller_.emplace(runtime.get_task_runner_factory());
    }
    runtime.register_admin_method("transfer_leader",
                                  std::bind_front(&ReplicaService::transfer_leadership, this));
    runtime.register_admin_method("confirm_disk",
                                  std::bind_front(&ReplicaService::confirm_disk, this));
    runtime.register_admin_method("drop_shutdown_record",
                                  std::bind_front(&ReplicaService::drop_shutdown_record, this));
    runtime.register_admin_method("get_log_hash",
                                  std::bind_front(&ReplicaService::get_log_hash, this));
    runtime.get_rpc_registry().register_method(
        "get_request_hash",
        std::bind_front(get_request_hash,
                        std::cref(node.get_application().get_checkpoint_store())));
    runtime.register_admin_method("read_gap_page",
                                  std::bind_front(&ReplicaService::read_gap_page, this));
    runtime.register_admin_method("stage_gap_page",
                                  std::bind_front(&ReplicaService::stage_gap_page, this));
    runtime.register_admin_method("preview_loss",
                                  std::bind_front(&ReplicaService::preview_loss, this));
    runtime.register_admin_method("accept_loss",
                                  std::bind_front(&ReplicaService::accept_loss, this));
    runtime.register_admin_method("issue_tokens",
                                  std::bind_front(&ReplicaService::issue_tokens, this));
    runtime.register_admin_method("propose_seal",
                                  std::bind_front(&ReplicaService::propose_seal, this));
    runtime.register_admin_method("force_membership",
                                  std::bind_front(&ReplicaService::force_membership, this));
  }

  Status detect_id_loss_plan() {
    CIDREL_ASSIGN_OR_RETURN(const auto names,
                            file_system_.list_directory(runtime_.get_node_config().data_directory));
    has_id_loss_plan_file_ = std::ranges::count(names, kIdLossPlanFileName) > 0;
    if (has_id_loss_plan_file_) node_.get_replica().start_id_loss_survey();
    return {};
  }

  void handle_message(ClockReading now, PeerId source, ByteView message) override {
    bootstrap_record_.record_agreeing_node(source);
    node_.handle_message(now, source, message);
  }

  MembershipFollower* get_membership_follower() override { return &node_.get_generations(); }

  MonotonicTime poll(ClockReading now) override {
    node_.receive_storage_events();
    const Result<MonotonicTime> wake_time = node_.poll(now);
    if (!wake_time) {
      runtime_.stop(wake_time.get_error());
      return kNever;
    }
    if (execution_thread_.take_deferred_wake()) {
      runtime_.flush_messages();
      execution_thread_.get_event_loop().wake();
    }
    heap_prefaulter_.poll();
    if (const Membership& membership = runtime_.get_membership();
        std::exchange(first_view_, membership.first_view) != membership.first_view) [[unlikely]] {
      disk_wait_reporter_ = DiskWaitReporter(list_member_names(membership.voters));
    }
    if (disk_wait_reporter_.is_check_due(now.monotonic)) [[unlikely]] {
      disk_wait_reporter_.check_status(now.monotonic, node_.get_status());
    }
    if (has_id_loss_plan_file_ && !node_.get_replica().has_id_loss_survey()) [[unlikely]] {
      // If a crash brings the file back, the next start repeats the survey.
      std::ignore = file_system_.remove_file(get_id_loss_plan_path());
      has_id_loss_plan_file_ = false;
    }
    runtime_.set_replica_role(node_.get_replica().is_leading_without_deadlines(),
                              node_.get_replica().is_relaying());
    // Only clients' batches advance the log, so this tells load from heartbeats.
    const LogIndex last_index = node_.get_replica().get_log().get_last_index();
    if (std::exchange(last_index_, last_index) != last_index) {
      // No commit waits for a passive follower, so it leaves its core to other threads.
      if (!node_.get_replica().is_passive()) loop_.mark_busy();
      if (interrupt_core_poller_) interrupt_core_poller_->mark_busy();
    }
    if (handover_deadline_ != kNever) [[unlikely]] {
      stop_after_handover(now.monotonic);
    }
    return std::min(*wake_time, handover_deadline_);
  }

  void add_status_fields(json& status) const override {
    const ReplicaStatus replica_status = node_.get_status();
    add_replica_status_fields(replica_status, status);
    disk_wait_reporter_.add_status_fields(replica_status, status);
    if (replica_status.lineage.id == LogId{}) add_stored_log_fields(status);
    status["data_dir"] = runtime_.get_node_config().data_directory;
  }

  std::optional<std::string> describe_unreadiness() const override {
    if (handover_deadline_ != kNever) return "the replica is shutting down";
    const ReplicaStatus status = node_.get_status();
    if ((status.state != ReplicaState::kNormal && status.state != ReplicaState::kLearning) ||
        !status.reason.empty()) {
      return disk_wait_reporter_.format_reason(status);
    }
    return std::nullopt;
  }

  void report_metrics(MetricSink& sink) const override {
    node_.report_ordering_metrics(sink);
    DiskWaitReporter::report_metrics(node_.get_status(), sink);
    execution_thread_.report_metrics(sink);
  }

  void begin_shutdown(ClockReading now) override {
    if (!node_.get_status().is_leader) return runtime_.stop();
    if (const Status status = node_.get_replica().transfer_leadership(now, std::nullopt); !status) {
      log_event(LogLevel::kInfo, "handover_skipped", "{}", status.get_error().message);
      return runtime_.stop();
    }
    handover_deadline_ = now.monotonic + kHandoverTimeout;
  }

 private:
  std::string get_id_loss_plan_path() const {
    return join_path(runtime_.get_node_config().data_directory, kIdLossPlanFileName);
  }

  Result<json> get_log_hash(const json& request) {
    const LogIndex index{request.at("index").get<uint64_t>()};
    const Replica& replica = node_.get_replica();
    Hash128 hash;
    if (request.value("may_read_disk", false) && index < replica.get_log().get_base_index()) {
      CIDREL_ASSIGN_OR_RETURN(const LogPage page,
                              node_.get_stored_log().read_page(index + 1, index + 1, 1));
      hash = page.range.previous.hash;
    } else {
      CIDREL_ASSIGN_OR_RETURN(hash, replica.get_log_hash(index));
    }
    return json{{"low", hash.low}, {"high", hash.high}};
  }

  void add_stored_log_fields(json& status) const {
    LogLineage stored = node_.get_log_origin().get_lineage();
    // A directory of release 0.2.0 names its log only in the checkpoint, and one of 0.1.0 nowhere.
    const CheckpointPin manifest = node_.get_application().get_checkpoint_store().pin_published();
    if (stored.id == LogId{} && manifest) {
      stored = manifest->log_id != 0
                   ? LogLineage{.id = {manifest->log_id}}
                   : derive_lineage(runtime_.get_config().cluster_id, get_epoch(manifest->view));
      // A restore names no log either, but the hash of its first entry is the log's origin_hash.
      const LogPoint restored_point{.index = {1}, .hash = manifest->compute_origin_hash()};
      if (manifest->log_id == 0 && manifest->summary.point == restored_point) {
        status["restored_origin"] = format_log_id({restored_point.hash.low});
        const StateSummary& summary = manifest->summary;
        status["restored_writes"] = {{"position", summary.position.value},
                                     {"low", summary.request_hash.low},
                                     {"high", summary.request_hash.high}};
      }
    }
    if (stored.id != LogId{}) add_lineage_fields(stored, status["stored_log"]);
  }

  // The successor may need this replica's log, so it stays until the new view has started.
  void stop_after_handover(MonotonicTime now) {
    if (node_.get_status().state == ReplicaState::kNormal) return runtime_.stop();
    if (now < handover_deadline_) return;
    log_event(LogLevel::kWarning, "handover_timed_out", "no new view started within {} ms",
              kHandoverTimeout / 1ms);
    runtime_.stop();
  }

  Result<json> transfer_leadership(const json& request) {
    std::optional<ReplicaIndex> successor;
    if (const json& name = request.at("successor"); !name.is_null()) {
      successor = runtime_.get_membership().find_voter_index(name.get<std::string>());
      if (!successor) return make_error("{:?} is not a voter", name.get<std::string>());
    }
    CIDREL_RETURN_IF_ERROR(
        node_.get_replica().transfer_leadership(runtime_.read_clock(), successor));
    return json::object();
  }

  Result<json> confirm_disk(const json& /*request*/) {
    CIDREL_RETURN_IF_ERROR(node_.confirm_disk(runtime_.read_clock()));
    return json::object();
  }

  Result<json> drop_shutdown_record(const json& /*request*/) {
    CIDREL_RETURN_IF_ERROR(node_.get_replica().drop_shutdown_record());
    return json::object();
  }

  Result<json> preview_loss(const json& request) {
    json response = {{"previous_source", previewed_plan_.value("source", "")},
                     {"previous_plan", previewed_plan_}};
    if (request.contains("source")) previewed_plan_ = request;
    return response;
  }

  Result<json> read_gap_page(const json& request) {
    constexpr uint64_t kPageBytes = 256 << 10;
    const LogPoint point{.index = {request.at("index").get<uint64_t>()},
                         .hash = {.low = request.at("low"), .high = request.at("high")}};
    const GapSuffix& suffix = node_.get_replica().get_gap_suffix();
    if (point.index < suffix.get_last_index() && !suffix.continues(point))
      return json{{"is_other_log", true}};
    CIDREL_ASSIGN_OR_RETURN(const LogPage page, suffix.read_page(point, kPageBytes));
    const Bytes encoded = encode_values(page.range, page.entries);
    const LogPoint& last = page.range.last;
    return json{
        {"page", std::vector<uint8_t>(encoded.begin(), encoded.end())},
        {"last", {{"index", last.index.value}, {"low", last.hash.low}, {"high", last.hash.high}}}};
  }

  Result<json> stage_gap_page(const json& request) {
    const auto encoded = request.at("page").get<std::vector<uint8_t>>();
    const Bytes bytes(encoded.begin(), encoded.end());
    const uint64_t page_index = request.at("page_index");
    LogPage page;
    if (page_index > gap_pages_.size() || !ByteReader(bytes).read(page.range, page.entries))
      return make_error("page {} is malformed, or does not follow {} pages", page_index,
                        gap_pages_.size());
    gap_pages_.resize(page_index);
    gap_pages_.push_back(std::move(page));
    return json::object();
  }

  Result<LossPlan> parse_plan_with_pages(const json& request) const {
    LossPlan plan = parse_loss_plan(request);
    const Replica& replica = node_.get_replica();
    if (const LogIndex index{request.value("source_last_index", uint64_t{0})};
        replica.get_log_id() != plan.lineage.id && replica.get_log().get_last_index() < index) {
      return make_error("the plan keeps this log through index {}, but it now ends at index {}",
                        index, replica.get_log().get_last_index());
    }
    const uint64_t page_count = request.value("gap_page_count", uint64_t{0});
    if (page_count == 0) return plan;
    if (page_count != gap_pages_.size()) {
      return make_error("the plan has {} pages, but this process {}; repeat the command",
                        page_count, gap_pages_.size());
    }
    plan.gap_pages = gap_pages_;
    return plan;
  }

  Result<json> accept_loss(const json& request) {
    CIDREL_ASSIGN_OR_RETURN(const LossPlan plan, parse_plan_with_pages(request));
    CIDREL_RETURN_IF_ERROR(node_.get_generations().accept_loss(runtime_.read_clock(), plan));
    previewed_plan_ = json::object();
    gap_pages_.clear();
    return json::object();
  }

  Result<json> issue_tokens(const json& /*request*/) {
    CIDREL_ASSIGN_OR_RETURN(const EntryTokens tokens, node_.get_generations().issue_tokens());
    return json{{"disk_id", tokens.disk_id}, {"boot_id", tokens.boot_id}};
  }

  Result<json> propose_seal(const json& request) {
    CIDREL_ASSIGN_OR_RETURN(Membership next, parse_membership_request(request));
    const auto answering_names = request.value("answering_voters", list_member_names(next.voters));
    for (Member& voter : next.voters) {
      if (std::ranges::count(answering_names, voter.name) == 0) mark_voter_absent(voter);
    }
    CIDREL_RETURN_IF_ERROR(
        node_.get_generations().propose_seal(runtime_.read_clock(), std::move(next)));
    return json::object();
  }

  Result<json> force_membership(const json& request) {
    CIDREL_ASSIGN_OR_RETURN(const Membership membership, parse_membership_request(request));
    std::optional<LossPlan> plan;
    if (request.contains("view")) {
      CIDREL_ASSIGN_OR_RETURN(plan, parse_plan_with_pages(request));
    }
    CIDREL_RETURN_IF_ERROR(
        node_.get_generations().force_membership(runtime_.read_clock(), membership, plan));
    return json::object();
  }

  NodeRuntime& runtime_;
  EventLoop& loop_;
  ReplicaNode& node_;
  ExecutionThread& execution_thread_;
  BootstrapRecord& bootstrap_record_;
  json previewed_plan_ = json::object();  // The last that accept-loss has shown.
  std::vector<LogPage> gap_pages_;        // From stage_gap_page().
  FileSystem& file_system_;
  bool has_id_loss_plan_file_ = false;
  DiskWaitReporter disk_wait_reporter_;
  View first_view_;  // Of the generation whose names it has.
  HeapPrefaulter heap_prefaulter_;
  std::optional<InterruptCorePoller> interrupt_core_poller_;
  LogIndex last_index_;
  MonotonicTime handover_deadline_ = kNever;
};

std::vector<std::string> list_unknown_replicas(const Config& config, const Membership& membership) {
  std::vector<std::string> names = list_replica_names(config);
  std::erase_if(names, [&](const std::string& name) { return membership.find_member(name); });
  return names;
}

// A sole voter needs no message to serve, so it first asks whether its disk has missed a change.
Status offer_later_generation(const Config& config, const std::string& name,
                              GenerationManager& generations) {
  const Membership& own = generations.get_membership();
  const Config peers = add_member_tables(config, own);
  if (own.get_voter_count() > 1 || peers.replicas.size() == 1) return {};
  CIDREL_ASSIGN_OR_RETURN(auto reports, fetch_reports_at_start(peers, name));
  generations.handle_discovery(std::move(reports));
  return {};
}

// The peers may be starting too.
std::vector<LogLineage> fetch_peer_lineages(const Config& config, const std::string& name) {
  std::vector<LogLineage> lineages;
  const MonotonicTime deadline = read_monotonic_time() + kPeerStartTimeout;
  for (; lineages.empty() && read_monotonic_time() < deadline; std::this_thread::sleep_for(100ms)) {
    const Result<std::vector<MembershipReport>> reports = fetch_reports_at_start(config, name);
    if (!reports) break;
    for (const MembershipReport& report : *reports) {
      if (report.log.lineage.id != LogId{}) lineages.push_back(report.log.lineage);
    }
  }
  return lineages;
}

// Returns true if the replica must start again, in another slot.
Result<bool> run_replica(const Config& config, const std::string& name,
                         const StateMachine& state_machine) {
  CIDREL_ASSIGN_OR_RETURN(const ReplicaIndex index, config.find_replica_index(name));
  CIDREL_ASSIGN_OR_RETURN(Bytes request_id_key, load_request_id_key(config));
  CIDREL_RETURN_IF_ERROR(check_archive_credentials(config));
  const std::string& directory = config.replicas[index].data_directory;
  CIDREL_ASSIGN_OR_RETURN(const auto directory_lock, lock_directory(directory));
  CIDREL_ASSIGN_OR_RETURN(
      const std::optional<Membership> stored_membership,
      load_directory_membership(config, name, state_machine, kPeerStartTimeout));
  CIDREL_ASSIGN_OR_RETURN(const auto runtime,
                          NodeRuntime::create(config, name, state_machine, stored_membership));
  const Membership membership = runtime->get_membership();
  CIDREL_RETURN_IF_ERROR(wait_for_orphaned_writes(join_path(directory, kWalDirectoryName)));
  ReplicaNodeOptions options = extract_replica_options(config);
  CIDREL_ASSIGN_OR_RETURN(const MemoryBudget budget,
                          apply_memory_budget(measure_process_memory_space().total_bytes, options));
  fit_malloc_to_limit(budget.limit_bytes);
  set_huge_block_cache_bytes(budget.huge_block_cache_bytes);
  log_event(LogLevel::kInfo, "memory_budget",
            "of {} bytes of memory, caches and buffers get {} and the state gets {}",
            budget.limit_bytes, budget.buffer_bytes, budget.state_bytes);
  EventLoop& loop = runtime->get_event_loop();
  const DescriptorWatcher watcher{
      [&loop](int descriptor) { return loop.add_descriptor(descriptor, EPOLLIN, [](uint32_t) {}); },
      [&loop](int descriptor) { loop.remove_descriptor(descriptor); }};
  // With memory durability no vote waits for a flush, so the cheaper submission matters more.
  const std::unique_ptr<FileSystem> file_system = create_posix_file_system(
      config.durability == Durability::kDisk ? std::optional(watcher) : std::nullopt);

  CIDREL_ASSIGN_OR_RETURN(
      BootstrapRecord bootstrap_record,
      BootstrapRecord::open(*file_system, directory, runtime->get_cluster_settings(), state_machine,
                            membership.get_voter_count()));

  CIDREL_ASSIGN_OR_RETURN(const auto execution_thread,
                          ExecutionThread::create(config.network.poll_mode));
  const auto publish_membership = [&](const Membership& next) {
    runtime->set_membership(next);
    record_founding_versions(directory, next);
  };
  const ReplicaNodeEnvironment environment{
      .storage = {.file_system = *file_system,
                  .runner_factory = execution_thread->get_runner_factory(),
                  .peers = runtime->get_peer_rpc_client(),
                  .state_machine = state_machine,
                  .directory = directory,
                  .cluster_id = config.cluster_id,
                  .request_id_key = std::move(request_id_key),
                  .boot_nonce = generate_random_integer(),
                  .probe_memory =
                      std::bind_front(measure_memory_space_under_limit, budget.limit_bytes)},
      .wal_runner_factory = runtime->get_task_runner_factory(),
      .message_sender = runtime->get_message_sender(),
      .rpc_registry = runtime->get_rpc_registry(),
      .wake_owner = [&loop] { loop.wake(); },
      .wake_execution =
          std::bind_front(&ExecutionThread::announce_requests, execution_thread.get()),
      .member = {name, membership, get_supported_versions(state_machine), publish_membership,
                 list_unknown_replicas(config, membership),
                 [&](const Member& member) { return find_member_config(config, member).address; }},
      .fetch_peer_lineages =
          [&] { return fetch_peer_lineages(add_member_tables(config, membership), name); }};
  CIDREL_ASSIGN_OR_RETURN(const auto node, ReplicaNode::open(environment, options, [&] {
                            return runtime->read_clock();
                          }));
  record_founding_versions(directory, runtime->get_membership());
  // Opening has compared the settings with those of any checkpoint.
  if (node->get_status().last_index != LogIndex{} &&
      !node->get_application().get_checkpoint_store().pin_published()) {
    bootstrap_record.omit_request_id_key();
  }
  bootstrap_record.record_agreeing_node(PeerId{membership.find_member(name)->slot});
  CIDREL_RETURN_IF_ERROR(offer_later_generation(config, name, node->get_generations()));
  ReplicaService service(*runtime, *node, *execution_thread, bootstrap_record, *file_system);
  CIDREL_RETURN_IF_ERROR(service.detect_id_loss_plan());
  const StorageStatusSource storage_status(*node);
  runtime->add_status_source(execution_thread->get_event_loop(), storage_status);
  execution_thread->start(node->get_storage_server());
  const Status status = runtime->run(service);
  execution_thread->stop();
  node->get_application().close_state_hash_log();
  if (const std::optional<Membership>& correction = node->get_generations().get_correction()) {
    CIDREL_RETURN_IF_ERROR(reassign_directory(directory, *correction));
    return true;
  }
  CIDREL_RETURN_IF_ERROR(status);
  CIDREL_RETURN_IF_ERROR(node->close());
  return false;
}

}  // namespace

Status run_replica_process(const Config& config, std::string_view name,
                           const StateMachine& state_machine) {
  configure_malloc();
  for (bool is_starting = true; is_starting;) {
    CIDREL_ASSIGN_OR_RETURN(is_starting, run_replica(config, std::string(name), state_machine));
  }
  return {};
}

}  // namespace cidrel
