#include "simulation/replica_host.h"

#include <algorithm>

#include "backup/stored_state.h"
#include "disk/data_layout.h"
#include "history/history_tools.h"
#include "support/metric_table.h"

namespace cidrel::simulation {
namespace {

constexpr const char* kDataDirectory = "/data";
constexpr WalSequence kUnrecovered{UINT64_MAX};

struct MetadataFinder : WalReplayHandler {
  void handle_record(WalSequence, ByteView record) override {
    const WalRecord decoded = decode_wal_record(record).value().record;
    if (const auto* found = std::get_if<Metadata>(&decoded)) metadata = *found;
    if (const auto* found = std::get_if<ViewHistoryRecord>(&decoded)) metadata = found->metadata;
  }
  void handle_gap() override {}

  Metadata metadata;
};

}  // namespace

ReplicaHost::ReplicaHost(HostEnvironment& environment, ReplicaIndex index, uint32_t replica_count,
                         const ReplicaNodeOptions& options,
                         std::shared_ptr<ObjectStore> archive_store)
    : Host(environment, index),
      replica_count_(replica_count),
      options_(options),
      archive_store_(std::move(archive_store)),
      disk_(world_.get_scheduler()) {
  if (index < replica_count) format_disk();
  has_unrepaired_loss_ = index >= replica_count;
  loss_count_ = 0;
}

ReplicaHost::~ReplicaHost() { destroy_process(); }

ReplicaStatus ReplicaHost::get_status() const {
  return get_node() ? node_->get_status() : ReplicaStatus{.reason = "down"};
}

std::map<std::string, double> ReplicaHost::collect_metrics() const {
  if (!get_node()) return {};
  return collect_metric_table(*node_);
}

Metadata ReplicaHost::read_stored_metadata() const {
  Scheduler scheduler;
  SimulatedFileSystem copy(scheduler);
  copy.restore_image(disk_.copy_durable_image());
  MetadataFinder finder;
  const auto inspection = inspect_wal(copy, join_path(kDataDirectory, kWalDirectoryName), finder);
  return inspection ? finder.metadata : Metadata{};
}

void ReplicaHost::add_poll_observer(std::function<void()> observer) {
  poll_observers_.push_back(std::move(observer));
}

void ReplicaHost::override_options(const ReplicaNodeOptions& options) {
  stop_cleanly();
  options_override_ = options;
}

void ReplicaHost::repair_configuration() {
  if (options_override_) stop_cleanly();
  options_override_.reset();
}

bool ReplicaHost::create_process() {
  // An RPC handler runs inside the caller's task, but its log events belong to this replica.
  environment_.rpc_servers.get_server(get_index())
      .set_handler_invoker([this](const RpcHandler& handler, ByteView request) {
        const std::string_view caller = world_.get_running_host();
        world_.set_running_host(get_name());
        Result<Bytes> response = handler(request);
        world_.set_running_host(caller);
        return response;
      });
  const ReplicaNodeOptions options = options_override_.value_or(options_);
  disk_.restart();
  failure_count_at_start_ = disk_.get_failure_count();
  was_space_limited_ = is_space_limited_;
  process_versions_ = supported_versions_;
  recovery_end_sequence_ = kUnrecovered;
  // A start that cannot read the boot ID cannot tell that the machine has kept running.
  for (const DamagedFile& file : damaged_files_) {
    if (file.path.ends_with(".boot-id") && is_still_damaged(file)) issued_boot_ids_.clear();
  }
  const std::optional<Membership> membership = load_membership();
  MessageSender& sender = create_gate({.state_machine = &ledger_, .durability = options.durability},
                                      membership.value_or(make_founders(replica_count_)));
  if (!membership) {
    exit_and_restart(false);
    return false;
  }
  const ReplicaNodeEnvironment environment{
      .storage = {.file_system = disk_,
                  .runner_factory = *runner_factory_,
                  .peers = rpc_client_,
                  .state_machine = ledger_,
                  .directory = kDataDirectory,
                  .cluster_id = std::string(kClusterId),
                  .request_id_key = "0123456789abcdef",
                  .boot_nonce = world_.get_random().draw_bits(),
                  .archive_store = archive_store_},
      .wal_runner_factory = *runner_factory_,
      .message_sender = sender,
      .rpc_registry = environment_.rpc_servers.get_server(get_index()),
      .wake_owner =
          [this] {
            has_storage_events_ = true;
            request_poll();
          },
      .member = {get_name(), *membership, supported_versions_,
                 std::bind_front(&ReplicaHost::publish_membership, this)}};
  auto node = ReplicaNode::open(environment, options, [this] { return read_clock(); });
  if (!node) {
    handle_fatal_error(node.get_error());
    return false;
  }
  node_ = *std::move(node);
  return true;
}

std::optional<Membership> ReplicaHost::load_membership() {
  const auto stored = read_membership(disk_, kDataDirectory);
  if (!stored) return std::nullopt;
  if (*stored) return (*stored)->find_member(get_name()) ? *stored : std::nullopt;
  // A founder may get no answer, and then assumes generation 0.
  const Membership& discovered = environment_.membership;
  if (get_index() < replica_count_ &&
      (discovered.get_generation() == 0 || world_.get_random().draw_chance(0.5))) {
    const auto identity = read_directory_identity(disk_, kDataDirectory);
    if (!identity || identity->replica_count == replica_count_)
      return make_founders(replica_count_);
  }
  return discovered.find_member(get_name()) ? std::optional(discovered) : std::nullopt;
}

void ReplicaHost::publish_membership(const Membership& membership) {
  set_membership(membership);
  environment_.highest_versions =
      combine_versions(environment_.highest_versions, membership.versions);
  if (!is_crashing() && membership.supersedes(environment_.membership))
    environment_.membership = membership;
}

void ReplicaHost::destroy_process() {
  if (!disk_.is_crashed()) disk_.crash_process();
  environment_.rpc_servers.get_server(get_index()).stop();
  node_.reset();
}

void ReplicaHost::handle_message(PeerId source, ByteView message) {
  node_->handle_message(read_clock(), source, message);
}

void ReplicaHost::delay_storage_queue(StorageQueue queue, Duration duration) {
  world_.trace("{} has its storage {} delayed for {} us", get_name(),
               queue == kRequests ? "requests" : "events", duration / 1us);
  queue_resume_times_[queue] = world_.get_time() + duration;
}

Duration ReplicaHost::draw_queue_delay(StorageQueue queue) {
  MonotonicTime& resume_time = queue_resume_times_[queue];
  if (resume_time <= world_.get_time() && world_.get_random().draw_below(8) == 0) {
    resume_time = world_.get_time() + world_.get_random().draw_log_uniform(1us, 20us);
  }
  return resume_time - world_.get_time();
}

Result<MonotonicTime> ReplicaHost::poll_ordering_thread() {
  const Duration delay = draw_queue_delay(kEvents);
  if (delay <= 0ns) {
    has_storage_events_ = false;
    node_->receive_storage_events();
  }
  const ClockReading now = read_clock();
  CIDREL_ASSIGN_OR_RETURN(const MonotonicTime wake_time, node_->poll(now));
  return has_storage_events_ ? std::min(wake_time, now.monotonic + delay) : wake_time;
}

Result<MonotonicTime> ReplicaHost::poll_threads() {
  CIDREL_ASSIGN_OR_RETURN(MonotonicTime wake_time, poll_ordering_thread());
  const MonotonicTime now = read_clock().monotonic;
  if (const Duration delay = draw_queue_delay(kRequests); delay > 0ns)
    return std::min(wake_time, now + delay);
  const ExecutionOutcome outcome = node_->get_storage_server().poll(now);
  if (has_storage_events_) {
    CIDREL_ASSIGN_OR_RETURN(wake_time, poll_ordering_thread());
  }
  return std::min(wake_time, outcome.wake_time);
}

MonotonicTime ReplicaHost::poll_process() {
  const Result<MonotonicTime> wake_time = poll_threads();
  if (!wake_time) {
    handle_fatal_error(wake_time.get_error());
    return kNever;
  }
  // A replica is normal as soon as it has caught up, and complete once that is on its disk.
  if (has_unrepaired_loss_ && recovery_end_sequence_ == kUnrecovered && has_caught_up() &&
      get_epoch(get_status().view) == environment_.epoch) {
    recovery_end_sequence_ = node_->get_wal().get_last_sequence();
  }
  // A later restart must not hide that the loss was repaired. Damaged files are costly to check.
  if (has_unrepaired_loss_ && damaged_files_.empty()) std::ignore = may_be_incomplete();
  has_history_gap_ = node_->get_history().get_missing_count() > 0;
  for (const auto& observer : poll_observers_) observer();
  if ((is_rebooted_ || is_rolled_back()) && is_in_newest_generation()) {
    const ReplicaStatus status = get_status();
    if (status.state == ReplicaState::kLearning
            ? has_caught_up()
            : status.disk_state == DiskState::kConfirmed && status.is_recovery_durable &&
                  (status.state == ReplicaState::kNormal ||
                   status.state == ReplicaState::kViewChange)) {
      is_rebooted_ = false;
      rollback_evidence_.reset();
    }
  }
  return *wake_time;
}

bool ReplicaHost::is_in_newest_generation() const {
  return get_membership().is_same_generation(environment_.membership);
}

bool ReplicaHost::has_caught_up() const {
  const ReplicaStatus status = get_status();
  return (status.state == ReplicaState::kNormal ||
          (status.state == ReplicaState::kLearning && status.reason.empty())) &&
         is_in_newest_generation();
}

bool ReplicaHost::has_outdated_member_id() const {
  const Member* own = get_membership().find_member(get_name());
  const auto lacks_member = [&](const Membership& membership) {
    const Member* member = membership.find_member(get_name());
    return member == nullptr || own == nullptr || own->get_id() != member->get_id();
  };
  // An emptied disk may have published an abandoned generation as the newest one again.
  const auto is_resumed_voter_without_member = [&](const Host* host) {
    return host != nullptr && host->is_running() &&
           (environment_.abandoned_hosts & host->get_host_mask()) == 0 &&
           host->get_membership().find_voter_index(host->get_name()) &&
           lacks_member(host->get_membership());
  };
  return lacks_member(environment_.membership) ||
         ((environment_.abandoned_hosts & get_host_mask()) != 0 &&
          (lacks_member(environment_.abandoned_membership) ||
           std::ranges::any_of(environment_.hosts, is_resumed_voter_without_member)));
}

void ReplicaHost::handle_fatal_error(const Error& error) {
  if (is_crashing()) return;
  world_.trace("{} exits: {}", get_name(), error.message);
  const bool is_injected = (error.error_number == EIDRM && has_outdated_member_id()) ||
                           (error.error_number == EPROTONOSUPPORT &&
                            !process_versions_.includes(environment_.highest_versions)) ||
                           disk_.get_failure_count() > failure_count_at_start_ ||
                           (was_space_limited_ && error.error_number == ENOSPC) ||
                           (!damaged_files_.empty() && error.error_number == EBADMSG);
  if (!is_injected) world_.report_violation("{} exited: {}", get_name(), error.message);
  // The operator empties a directory that has the ID of an earlier member with this name.
  if (error.error_number == EIDRM && environment_.membership.find_member(get_name())) {
    return begin_crash([this] {
      wipe_disk();
      start();
    });
  }
  exit_and_restart(false);
}

void ReplicaHost::exit_and_restart(bool is_power_loss) {
  begin_crash([this, is_power_loss] {
    is_power_loss ? lose_power() : crash();
    world_.get_scheduler().schedule_after(world_.get_random().draw_log_uniform(1ms, 100ms),
                                          [this, start_count = get_start_count()] {
                                            if (start_count == get_start_count()) start();
                                          });
  });
}

bool ReplicaHost::transfer_leadership(std::optional<ReplicaIndex> successor) {
  world_.trace("{} is asked to transfer leadership", get_name());
  request_poll();
  return get_node() && node_->get_replica().transfer_leadership(read_clock(), successor).is_ok();
}

bool ReplicaHost::accept_loss(const LossPlan& plan) {
  world_.trace("{} is asked to accept a loss in view {}", get_name(), plan.view);
  is_confirmed_by_operator_ = true;
  request_poll();
  return get_node() && node_->get_generations().accept_loss(read_clock(), plan).is_ok();
}

bool ReplicaHost::confirm_disk() {
  world_.trace("{} is asked to confirm its disk", get_name());
  is_confirmed_by_operator_ = true;
  request_poll();
  return get_node() && node_->confirm_disk(read_clock()).is_ok();
}

bool ReplicaHost::propose_seal(const Membership& next) {
  world_.trace("{} is asked to begin generation {} with the voters {}", get_name(),
               next.get_generation(), fmt::join(list_member_names(next.voters), ","));
  environment_.highest_versions = combine_versions(environment_.highest_versions, next.versions);
  request_poll();
  return get_node() && node_->get_generations().propose_seal(read_clock(), next).is_ok();
}

bool ReplicaHost::force_membership(const Membership& membership,
                                   const std::optional<LossPlan>& plan) {
  world_.trace("{} is forced into generation {}", get_name(), membership.get_generation());
  is_confirmed_by_operator_ |= plan.has_value();
  request_poll();
  return get_node() &&
         node_->get_generations().force_membership(read_clock(), membership, plan).is_ok();
}

std::optional<EntryTokens> ReplicaHost::issue_tokens() {
  if (!get_node() || is_paused()) return std::nullopt;
  const Result<EntryTokens> tokens = node_->get_generations().issue_tokens();
  // Until the disk is confirmed, a restart of the process counts as the reboot again.
  // So does one before the first durable record, since a high-water mark of 0 counts as missing.
  if (tokens && !is_rebooted_ && node_->get_wal().get_durable_sequence() != WalSequence{})
    issued_boot_ids_.insert(tokens->boot_id);
  return tokens ? std::optional(*tokens) : std::nullopt;
}

void ReplicaHost::stop_cleanly() {
  if (get_node()) {
    world_.trace("{} shuts down", get_name());
    if (const Status status = node_->close(); !status) handle_fatal_error(status.get_error());
  }
  crash();
}

void ReplicaHost::lose_power() {
  world_.trace("{} loses power", get_name());
  disk_.lose_power();
  crash();
  reset_monotonic_clock();
  issued_boot_ids_.clear();
  is_rebooted_ = true;
  is_confirmed_by_operator_ = false;
  if (options_.durability == Durability::kMemory) record_loss();
}

void ReplicaHost::wipe_disk() {
  world_.trace("{} gets an empty disk", get_name());
  crash();
  disk_.wipe();
  has_history_gap_ = false;
  record_loss();
}

void ReplicaHost::format_disk() {
  wipe_disk();
  world_.trace("{} is formatted", get_name());
  is_rebooted_ = true;  // A disk that was rolled back to this state looks the same.
  repair_hardware();
  disk_.restart();
  const Status status = format_replica_directory(
      disk_, kDataDirectory, {std::string(kClusterId), get_index(), replica_count_}, options_.wal,
      world_.get_random().draw_bits());
  if (!status) world_.report_violation("format failed: {}", status.get_error().message);
}

void ReplicaHost::restore_disk(DiskImage image, RestoreEvidence evidence) {
  world_.trace("{} gets an old disk, with evidence {}", get_name(), static_cast<int>(evidence));
  crash();
  if (evidence == RestoreEvidence::kInodeNumbers) image.inode_numbers.clear();
  if (evidence != RestoreEvidence::kHighWaterMark) disk_.erase_shared_memory("cidrel-mark-");
  is_rebooted_ |= evidence != RestoreEvidence::kHighWaterMark;
  rollback_evidence_ = evidence;
  is_confirmed_by_operator_ = false;
  disk_.restore_image(image);
  environment_.abandoned_hosts &= ~get_host_mask();
  record_loss();
}

void ReplicaHost::truncate_file(const std::string& path, uint64_t size) {
  world_.trace("{} has {} truncated to {} bytes", get_name(), path, size);
  crash();
  disk_.truncate_file(path, size);
  record_loss();
}

void ReplicaHost::delete_file(const std::string& path) {
  world_.trace("{} has {} deleted", get_name(), path);
  crash();
  DiskImage image = disk_.copy_image();
  image.files.erase(path);
  disk_.restore_image(image);
  record_loss();
}

void ReplicaHost::flip_bit(const std::string& path, uint64_t bit_index) {
  world_.trace("{} has a flipped bit in byte {} of {}", get_name(), bit_index / 8, path);
  const bool undoes_flip = std::ranges::any_of(damaged_files_, [&](const DamagedFile& file) {
    return file.path == path && file.bit_index == bit_index &&
           disk_.get_content(path).starts_with(file.content);
  });
  disk_.flip_bit(path, bit_index);
  // The prefix identifies the damaged file, and one of a few bytes would match intact files too.
  const uint64_t prefix_bytes = std::max<uint64_t>(bit_index / 8 + 1, 64);
  if (!undoes_flip) {
    damaged_files_.push_back(
        {path, disk_.get_content(path).substr(0, prefix_bytes), bit_index, get_start_count()});
  }
  std::set<uint64_t> boot_ids = std::move(issued_boot_ids_);
  record_loss();
  issued_boot_ids_ = std::move(boot_ids);
}

void ReplicaHost::arm_crash(uint64_t operation_count, bool is_power_loss) {
  world_.trace("{} will {} after {} disk operations", get_name(),
               is_power_loss ? "lose power" : "crash", operation_count);
  is_power_loss_armed_ = is_power_loss;
  disk_.crash_after(operation_count, [this, is_power_loss] {
    if (is_power_loss && options_.durability == Durability::kMemory) record_loss();
    is_power_loss_armed_ = false;
    exit_and_restart(is_power_loss);
  });
}

void ReplicaHost::arm_crash_in_task(const std::string& runner_name, uint64_t operation_count) {
  runner_factory_->observe_tasks(runner_name, [this, operation_count](bool is_starting) {
    is_starting ? arm_crash(operation_count, false) : disk_.cancel_armed_faults();
  });
}

void ReplicaHost::limit_free_space(std::optional<uint64_t> free_bytes) {
  if (free_bytes) world_.trace("{} has {} bytes of free space", get_name(), *free_bytes);
  if (!free_bytes && is_space_limited_) world_.trace("{} has ample space", get_name());
  is_space_limited_ = free_bytes.has_value();
  was_space_limited_ |= is_space_limited_;
  disk_.set_capacity(free_bytes ? disk_.get_used_bytes() + *free_bytes : uint64_t{1} << 40);
}

void ReplicaHost::repair_hardware() {
  disk_.stall_until({});
  queue_resume_times_ = {};
  disk_.cancel_armed_faults();
  is_power_loss_armed_ = false;
  limit_free_space(std::nullopt);
}

void ReplicaHost::record_loss() {
  has_unrepaired_loss_ = true;
  recovery_end_sequence_ = kUnrecovered;
  ++loss_count_;
  issued_boot_ids_.clear();
}

// It reads a copy, so that the process does not learn of any damage.
bool ReplicaHost::verify_stored_history() {
  if (world_.get_time() < next_history_check_time_) return false;
  next_history_check_time_ = world_.get_time() + 10ms;
  Scheduler scheduler;
  SimulatedFileSystem copy(scheduler);
  copy.restore_image(disk_.copy_image());
  const Result<HistorySource> source =
      StoredState{kDataDirectory, std::string(kClusterId)}.open_history(copy);
  return source && verify_history(*source);
}

bool ReplicaHost::is_still_damaged(const DamagedFile& file) {
  const bool is_log = file.path.starts_with(join_path(kDataDirectory, kWalDirectoryName));
  if (is_log && file.start_count == get_start_count()) return true;
  // A state transfer renames files.
  const bool is_present = std::ranges::any_of(disk_.list_files(), [&](const std::string& path) {
    return disk_.get_content(path).starts_with(file.content);
  });
  // After a start, damage to the write-ahead log matters only in commands that the history refers
  // to.
  return is_present &&
         (!is_log || (options_.history.allows_references() && !verify_stored_history()));
}

bool ReplicaHost::has_whole_history() const {
  const History& history = node_->get_history();
  return history.get_missing_count() ==
         (environment_.last_losable_position > Position{} ? history.get_lost_count() : 0);
}

bool ReplicaHost::may_be_incomplete() {
  if (has_unrepaired_loss_ && has_caught_up() &&
      node_->get_application().describe_damage().empty() && has_whole_history() &&
      node_->get_wal().get_flushed_sequence() >= recovery_end_sequence_) {
    std::erase_if(damaged_files_, [this](const auto& file) { return !is_still_damaged(file); });
    has_unrepaired_loss_ = !damaged_files_.empty();
  }
  return has_unrepaired_loss_ || is_rolled_back() ||
         (is_power_loss_armed_ && options_.durability == Durability::kMemory);
}

}  // namespace cidrel::simulation
