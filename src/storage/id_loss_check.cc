#include "storage/id_loss_check.h"

#include <algorithm>

#include "dedup/run.h"
#include "state/executor.h"
#include "storage/queued_task_runner.h"
#include "storage/state_file.h"
#include "storage/state_hash_log.h"

namespace cidrel {
namespace {

class IdLossCheck final : private CommitObserver {
 public:
  IdLossCheck(const RunSalvageEnvironment& environment, const Manifest& manifest,
              const IdLossRequest& request, const std::function<bool()>& should_continue)
      : environment_(environment),
        manifest_(manifest),
        request_(request),
        should_continue_(should_continue) {}

  Status check_entries(const LostKeys& lost_keys) {
    BatchPreparer preparer(environment_.commands, environment_.hasher);
    PreparedBatch batch;
    LogIndex affected_index;  // Of the last entry that names a lost key.
    const Status scanned = visit_entries(request_.base_index + request_.entries.size(),
                                         [&](const LogPoint& point, const SharedBytes& payload) {
                                           preparer.prepare_batch(payload, batch);
                                           for (const DedupKey& key : batch.request_keys) {
                                             if (collides_with_lost_key(lost_keys, key))
                                               affected_index = point.index;
                                           }
                                           return Status();
                                         });
    if (!scanned) CIDREL_RETURN_IF_ERROR(require_acceptance(scanned.get_error().message));
    if (affected_index == LogIndex()) return {};
    CIDREL_ASSIGN_OR_RETURN(const LogIndex verified_index, verify_execution_hashes());
    if (verified_index >= affected_index) return {};
    return require_acceptance(
        fmt::format("the log entry at index {} may retry a lost request ID, and this replica has "
                    "no execution hash that shows its first effect",
                    affected_index));
  }

 private:
  using EntryVisitor = std::function<Status(const LogPoint&, const SharedBytes&)>;

  void handle_write(Position /*position*/, int64_t /*wall_time_us*/, ByteView /*command*/,
                    uint32_t /*command_offset*/, ByteView /*reply*/) override {}
  void handle_entry(const StateSummary& /*summary*/, ByteView /*mutations*/) override {}

  // The record of a colliding key defers a command, so its loss also changes the execution.
  bool collides_with_lost_key(const LostKeys& lost_keys, const DedupKey& key) const {
    const uint32_t bit_count = environment_.dedup_options.collision_prefix_bits;
    return lost_keys.may_include_any_key ||
           std::ranges::binary_search(
               lost_keys.prefixes, get_key_prefix(key, bit_count), {},
               [&](uint64_t prefix) { return prefix >> (kMaxPrefixBits - bit_count); });
  }

  Status require_acceptance(std::string_view reason) const {
    if (request_.accepts_unverified_entries) return {};
    return make_error("{}; restore a backup, or add --accept-changed-replies", reason);
  }

  Status check_cancellation() const {
    if (should_continue_()) return {};
    return make_system_error(ECANCELED, "the rebuild has ended");
  }

  // Visits the entries after the checkpoint, through `last_index` or the end of the log.
  Status visit_entries(LogIndex last_index, const EntryVisitor& visit) const {
    const LogIndex stored_index = std::min(last_index, request_.base_index);
    for (LogIndex index = manifest_.get_index(); index < stored_index;) {
      CIDREL_RETURN_IF_ERROR(check_cancellation());
      CIDREL_ASSIGN_OR_RETURN(const LogPage page,
                              request_.stored_log->read_page(index + 1, stored_index, kPageBytes));
      const auto entries = page.decode_entries();
      if (!entries) return make_error("the log page at index {} is malformed", index + 1);
      for (const auto& [point, payload] : *entries)
        CIDREL_RETURN_IF_ERROR(visit(point, std::make_shared<const Bytes>(payload)));
      index = page.range.last.index;
    }
    for (const auto& [point, payload] : request_.entries) {
      if (point.index > manifest_.get_index() && point.index <= last_index)
        CIDREL_RETURN_IF_ERROR(visit(point, payload));
    }
    return {};
  }

  // Executes the log on a private copy of the state. Returns the last index whose state has a
  // recorded hash, and fails at an entry that contradicts one.
  Result<LogIndex> verify_execution_hashes() {
    FileSystem& file_system = environment_.store.get_file_system();
    const std::string& directory = environment_.store.get_directory();
    QueuedTaskRunnerFactory runner_factory;
    StateHashLog hash_log(file_system, request_.data_directory, manifest_.key_fingerprint,
                          manifest_.get_index(), runner_factory);
    LogIndex verified_index;
    if (hash_log.get_last_stored_index() == LogIndex()) return verified_index;

    DedupIndex index(environment_.dedup_options, file_system, directory, runner_factory, 0);
    index.reset(manifest_.dedup_files);
    // A `window_size` of 1 permits no merge, which would write to `directory`.
    index.expire_through(manifest_.summary.dedup_floor, 1);
    Executor executor(environment_.commands, environment_.hasher, index);
    CIDREL_ASSIGN_OR_RETURN(auto table, load_state_table(file_system, directory, manifest_));
    executor.reset(std::move(table), manifest_.summary);
    executor.get_streams() = StreamTable(manifest_.streams);
    executor.get_closed_pins() = manifest_.closed_pins;
    executor.get_closed_pins().roll_back(manifest_.summary.position);

    const auto execute_entry = [&](const LogPoint& point, const SharedBytes& payload) -> Status {
      CIDREL_RETURN_IF_ERROR(check_cancellation());
      while (!executor.execute(point, payload, nullptr)) {
        CIDREL_RETURN_IF_ERROR(check_cancellation());
        CIDREL_RETURN_IF_ERROR(index.get_fatal_status());
        if (const auto files = index.take_damaged_files(); !files.empty())
          return make_error("{} is damaged too; repeat the command later", files.front().name);
        runner_factory.run_tasks();
      }
      CIDREL_RETURN_IF_ERROR(hash_log.check_and_record(executor.get_executed()));
      if (hash_log.has_recorded_state(executor.get_executed())) verified_index = point.index;
      executor.commit(point.index, *this);
      return {};
    };
    CIDREL_RETURN_IF_ERROR(visit_entries(hash_log.get_last_stored_index(), execute_entry));
    return verified_index;
  }

  static constexpr size_t kPageBytes = size_t{1} << 20;

  const RunSalvageEnvironment& environment_;
  const Manifest& manifest_;
  const IdLossRequest& request_;
  const std::function<bool()>& should_continue_;
};

}  // namespace

Status check_log_without_keys(const RunSalvageEnvironment& environment, const Manifest& manifest,
                              const LostKeys& lost_keys, const IdLossRequest& request,
                              const std::function<bool()>& should_continue) {
  return IdLossCheck(environment, manifest, request, should_continue).check_entries(lost_keys);
}

}  // namespace cidrel
