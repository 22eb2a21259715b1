#pragma once

#include <map>
#include <memory>
#include <set>

#include "ledger/ledger.h"
#include "replica/replica_node.h"
#include "simulation/host.h"
#include "support/simulated_file_system.h"

namespace cidrel::simulation {

inline constexpr std::string_view kClusterId = "simulation";

// The one thing that can expose a restored disk, besides the peers' records.
enum class RestoreEvidence {
  kNone,           // A block device is rolled back in place, across a reboot.
  kHighWaterMark,  // The same without a reboot.
  kInodeNumbers,   // The files are copied back, across a reboot.
};

// A replica's machine. A founder's disk is formatted. A supervisor restarts a process that exits by
// itself or at an armed crash. An exit without an injected cause is a violation.
class ReplicaHost final : public Host {
 public:
  ReplicaHost(HostEnvironment& environment, ReplicaIndex index, uint32_t replica_count,
              const ReplicaNodeOptions& options, std::shared_ptr<ObjectStore> archive_store);
  ~ReplicaHost() override;

  SimulatedFileSystem& get_disk() { return disk_; }
  // Null while the process is down.
  ReplicaNode* get_node() const { return is_crashing() ? nullptr : node_.get(); }
  // While the process is down, the state is kRestarting.
  ReplicaStatus get_status() const;
  bool is_normal() const { return get_status().state == ReplicaState::kNormal; }
  std::map<std::string, double> collect_metrics() const;
  // The newest metadata record that a power loss would leave on the disk.
  Metadata read_stored_metadata() const;
  // `observer` runs after each iteration of the process.
  void add_poll_observer(std::function<void()> observer);

  // The operator's commands. Each returns whether the running process accepted it.
  bool transfer_leadership(std::optional<ReplicaIndex> successor);
  bool accept_loss(const LossPlan& plan);
  bool confirm_disk();
  bool propose_seal(const Membership& next);
  bool force_membership(const Membership& membership, const std::optional<LossPlan>& plan = {});
  std::optional<EntryTokens> issue_tokens();

  // Each of these ends the process, if it runs.
  void stop_cleanly();
  void lose_power();
  void wipe_disk();
  void format_disk();
  void restore_disk(DiskImage image, RestoreEvidence evidence = RestoreEvidence::kNone);
  void truncate_file(const std::string& path, uint64_t size);
  void delete_file(const std::string& path);
  // Later processes get `options`, while faults are still classified by the cluster's.
  void override_options(const ReplicaNodeOptions& options);
  // Does nothing without an override.
  void repair_configuration();
  // For later processes.
  void set_supported_versions(const Versions& versions) { supported_versions_ = versions; }
  const Versions& get_supported_versions() const { return supported_versions_; }
  void set_dedup_retention(const DedupRetention& retention) {
    options_.storage.dedup_retention = retention;
  }

  void flip_bit(const std::string& path, uint64_t bit_index);
  // The process crashes after `operation_count` further disk operations, of this or a later start.
  void arm_crash(uint64_t operation_count, bool is_power_loss);
  // The running process crashes in the first task of `runner_name` with more operations than that.
  void arm_crash_in_task(const std::string& runner_name, uint64_t operation_count);
  // Keeps `free_bytes` of the disk available, or everything.
  void limit_free_space(std::optional<uint64_t> free_bytes);
  // Besides this, each queue between the two threads has short random delays of its own.
  enum StorageQueue : uint8_t { kRequests, kEvents };
  void delay_storage_queue(StorageQueue queue, Duration duration);
  // Ends the stall, the capacity limit and the armed faults.
  void repair_hardware();

  // Notes that stored data may have been destroyed or abandoned.
  void record_loss();
  // True from a fault that may have destroyed stored data until the replica has repaired all of it.
  bool may_be_incomplete();
  // For a running process. Only an accepted loss beside a gap excuses lost entries.
  bool has_whole_history() const;
  // As of the last poll. A state transfer can leave a gap without any fault of this replica.
  bool has_history_gap() const { return has_history_gap_; }
  // The number of faults that may have destroyed stored data.
  uint64_t get_loss_count() const { return loss_count_; }
  // Whether confirm_disk() or accept_loss() was called since the last reboot.
  bool is_confirmed_by_operator() const { return is_confirmed_by_operator_; }
  bool has_issued_since_reboot(const EntryTokens& tokens) const {
    return issued_boot_ids_.contains(tokens.boot_id);
  }
  bool has_flipped_bits() const { return !damaged_files_.empty(); }
  // Each is true from the fault until the replica takes part with a durably confirmed disk.
  bool is_rebooted() const { return is_rebooted_; }
  bool is_rolled_back() const { return rollback_evidence_.has_value(); }
  bool has_hidden_rollback() const { return rollback_evidence_ == RestoreEvidence::kNone; }

 private:
  struct DamagedFile {
    std::string path;
    Bytes content;  // Through the damaged byte.
    uint64_t bit_index;
    uint64_t start_count;
  };

  bool create_process() override;
  void destroy_process() override;
  MembershipFollower* get_membership_follower() override {
    return node_ ? &node_->get_generations() : nullptr;
  }
  void publish_membership(const Membership& membership);
  // Returns nothing while the replica is not a member.
  std::optional<Membership> load_membership();
  void handle_message(PeerId source, ByteView message) override;
  MonotonicTime poll_process() override;

  bool is_in_newest_generation() const;
  // Normal, or a current learner.
  bool has_caught_up() const;
  Duration draw_queue_delay(StorageQueue queue);
  Result<MonotonicTime> poll_ordering_thread();
  Result<MonotonicTime> poll_threads();
  // Whether the directory belongs to no member of the newest generation, or of an abandoned one.
  bool has_outdated_member_id() const;
  void handle_fatal_error(const Error& error);
  void exit_and_restart(bool is_power_loss);
  bool is_still_damaged(const DamagedFile& file);
  // False also if the previous check is too recent.
  bool verify_stored_history();

  uint32_t replica_count_;  // Of the founders.
  Versions supported_versions_;
  Versions process_versions_;  // That the running process supports.
  ReplicaNodeOptions options_;
  std::optional<ReplicaNodeOptions> options_override_;
  std::shared_ptr<ObjectStore> archive_store_;
  Ledger ledger_;
  SimulatedFileSystem disk_;
  std::unique_ptr<ReplicaNode> node_;
  std::vector<std::function<void()>> poll_observers_;
  bool has_history_gap_ = false;

  std::array<MonotonicTime, 2> queue_resume_times_{};  // By StorageQueue.
  bool has_storage_events_ = false;
  uint64_t failure_count_at_start_ = 0;
  bool is_space_limited_ = false;
  bool was_space_limited_ = false;  // Since the start of the process.
  bool is_power_loss_armed_ = false;
  bool has_unrepaired_loss_ = false;
  bool is_rebooted_ = false;
  bool is_confirmed_by_operator_ = false;
  std::optional<RestoreEvidence> rollback_evidence_;
  WalSequence recovery_end_sequence_;
  std::set<uint64_t> issued_boot_ids_;
  uint64_t loss_count_ = 0;
  std::vector<DamagedFile> damaged_files_;
  MonotonicTime next_history_check_time_;
};

}  // namespace cidrel::simulation
