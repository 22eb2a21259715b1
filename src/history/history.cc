#include "history/history.h"

#include <algorithm>

#include "base/completion_estimator.h"
#include "base/coverage.h"
#include "base/peer_order.h"
#include "history/archive/archive_reader.h"
#include "history/archive/fork_audit.h"
#include "history/history_writer.h"
#include "history/jobs/archive_copy_verifier.h"
#include "history/jobs/archiver.h"
#include "history/jobs/background_job.h"
#include "history/jobs/history_repair.h"
#include "history/jobs/history_retention.h"
#include "history/jobs/orphan_store.h"
#include "history/jobs/staging_download.h"
#include "history/object_store/guarded_store.h"
#include "history/segment/history_owner.h"

namespace cidrel {
namespace {

constexpr uint64_t kMaxUnwrittenSegments = 3;
constexpr Duration kStoreRetryTimeout = 2s;
constexpr uint64_t kMinSegmentsPerRetention = 4;

HistoryOptions fit_segments_to_retention(HistoryOptions options) {
  if (options.retention_bytes > 0) {
    options.segment_bytes =
        std::min(options.segment_bytes, options.retention_bytes / kMinSegmentsPerRetention + 1);
  }
  return options;
}

std::shared_ptr<GuardedStore> create_guarded_store(const HistoryEnvironment& environment) {
  if (!environment.archive_store) return nullptr;
  return std::make_shared<GuardedStore>(environment.archive_store, environment.file_system,
                                        join_path(environment.directory, kArchiveMarkerName),
                                        environment.peers, environment.peer_list);
}

// With an outdated configuration, a replica would trim entries that its archive never gets.
// Returns the copy if the archive has moved.
Result<std::optional<ArchiveCopy>> check_archive_change(const HistoryEnvironment& environment,
                                                        const ArchiveOptions& options,
                                                        const SegmentCatalog& catalog) {
  const std::string& location = catalog.get_archive_location();
  if (location.empty() || location == options.abandoned_location) return std::nullopt;
  Result<ArchiveCopy> copy = make_error("the configuration has no archive");
  if (environment.archive_store) {
    const HistoryArchive archive(environment.archive_store, environment.cluster_id);
    if (archive.get_location() == location) return std::nullopt;
    copy = check_archive_copy(archive, catalog.get_summary(), options.has_expiry);
  }
  if (copy) return std::optional(*std::move(copy));
  return make_error(
      "this replica archives to {}, but {}; correct the configuration, copy the archive, or set "
      "log.abandoned_archive = {:?}",
      location, copy.get_error().message, location);
}

// A replaced disk has no record of the archive. Returns nothing if no peer answers, and otherwise
// the archive of any peer that has one.
std::optional<Bytes> find_peer_archive(PeerRpcClient& client, const PeerList& peers) {
  std::optional<Bytes> location;
  for (const ReplicaIndex peer : peers.list_peers()) {
    if (Result<Bytes> answer = client.call(peer, kArchiveLocationMethod, {})) location = *answer;
    if (location && !location->empty()) break;
  }
  return location;
}

class OpenHistory final : public History {
 public:
  OpenHistory(const HistoryEnvironment& environment, const HistoryOptions& options,
              Position checkpoint_position)
      : options_(fit_segments_to_retention(options)),
        runner_factory_(environment.runner_factory),
        catalog_(environment.file_system, environment.directory, environment.cluster_id,
                 environment.stored_log, environment.untagged_segments, environment.hasher,
                 environment.write_untagged_segments),
        recent_(checkpoint_position, options_.block_bytes, options_.segment_bytes),
        archive_store_(create_guarded_store(environment)),
        archive_(create_archive(environment)),
        receipts_(
            environment.peers, environment.peer_list, options_,
            std::bind_front(&IoScheduler::read_time, &environment.file_system.get_io_scheduler())),
        checker_(create_checker(environment)),
        orphans_(catalog_, options_.block_bytes, environment.derive_request_hashes,
                 archive_ ? std::bind_front(&OpenHistory::read_for_repair, this) : HistorySource()),
        repair_(catalog_, get_source(), environment.peers, environment.peer_list, options_,
                std::bind_front(&OpenHistory::read_for_repair, this), checker_.get(),
                create_prover(environment)),
        retention_(catalog_, options_, checker_.get(), repair_),
        staging_(catalog_, repair_, environment.staging_directory, options_,
                 environment.get_log_identity),
        writer_(recent_, catalog_, environment.stored_log, environment.runner_factory, options_,
                kMaxUnwrittenSegments * (options.segment_bytes + options.block_bytes)),
        // Staged entries are unreadable until this job has promoted them.
        repair_job_(environment.runner_factory, "history-repair", "history_repair_failed",
                    options_.retry_interval, options_.retry_interval, TaskPriority::kCatchUp),
        retention_job_(environment.runner_factory, "history-retain", "history_trim_failed",
                       options_.retry_interval, options_.retry_interval, TaskPriority::kMerge),
        conversion_job_(environment.runner_factory, "history-convert", "history_trim_failed",
                        options_.retry_interval, options_.retry_interval, TaskPriority::kMerge),
        scrub_job_(environment.runner_factory, "history-scrub", "history_scrub_failed",
                   options_.scrub_interval, options_.retry_interval, TaskPriority::kScrub),
        download_(staging_, repair_, environment.runner_factory, options_) {
    if (!archive_ && options_.retention_bytes > 0 && !environment.peer_list.is_empty() &&
        options_.archive.abandoned_location.empty()) {
      create_peer_archive_job(environment);
    }
    if (!archive_) return;
    const LogIdentitySource& get_log_identity = environment.get_log_identity;
    if (environment.hasher) {
      audit_ = std::make_unique<ForkAudit>(
          *archive_, catalog_, std::bind_front(&OpenHistory::read_for_archive, this),
          get_log_identity, environment.find_write_hash, options_.segment_bytes);
    }
    archive_reader_.emplace(*archive_, get_log_identity, &environment.runner_factory, &catalog_,
                            audit_.get(),
                            ArchiveReadPolicy{.has_expiry = options_.archive.has_expiry});
    unproven_reader_.emplace(*archive_, get_log_identity, /*runner_factory=*/nullptr, &catalog_,
                             /*audit=*/nullptr,
                             ArchiveReadPolicy{.skips_initial_gap = true, .allows_unproven = true});
    archiver_.emplace(*archive_, catalog_, std::bind_front(&OpenHistory::read_for_archive, this),
                      *checker_, repair_, *create_prover(environment), get_log_identity, options_,
                      environment.peer_list, environment.runner_factory);
  }

  Status load_catalog(const HistoryEnvironment& environment, const LogBranches& branches,
                      const InheritedRanges& inherited_ranges,
                      std::optional<Hash128> request_hash) {
    LogPrefix prefix{branches, get_last_position(), inherited_ranges};
    if (request_hash) {
      prefix.hash_points.push_back({get_last_position(), *request_hash});
      set_request_hash(*request_hash);
    }
    catalog_.set_log_prefix(prefix);
    CIDREL_RETURN_IF_ERROR(catalog_.load(/*is_strict=*/false));
    CIDREL_ASSIGN_OR_RETURN(const std::optional<ArchiveCopy> moved,
                            check_archive_change(environment, options_.archive, catalog_));
    // truncate() records the new location, after which no start detects the move.
    if (archive_) {
      CIDREL_ASSIGN_OR_RETURN(
          copy_verifier_,
          ArchiveCopyVerifier::open({*archive_, catalog_, environment.peers, environment.peer_list,
                                     options_, runner_factory_},
                                    moved));
    }
    CIDREL_RETURN_IF_ERROR(staging_.load());
    const std::string& abandoned = options_.archive.abandoned_location;
    CIDREL_RETURN_IF_ERROR(catalog_.truncate(
        get_last_position(), archive_ ? archive_->get_location() : "",
        !abandoned.empty() && abandoned == catalog_.get_archive_location(), options_.block_bytes));
    CIDREL_RETURN_IF_ERROR(orphans_.load());
    prefix.last_position = kMaxPosition;
    catalog_.set_log_prefix(std::move(prefix));
    // The tools follow every fork, and the entries that an audit needs may expire.
    if (audit_ && get_last_position() != Position() && branches.find_branch({1}).log_tag == 0)
      audit_->request_audit();
    return {};
  }

  void append_branches(const LogBranches& branches) override { catalog_.append_branches(branches); }
  LogBranches get_branches(PositionRange range) const override {
    return catalog_.get_branches(range);
  }
  void add_inherited_range(const InheritedRange& range) override {
    catalog_.add_inherited_range(range);
  }
  InheritedRanges get_inherited_ranges() const override { return catalog_.get_inherited_ranges(); }

  void append(Position position, const HistoryEntry& entry,
              const CommandLocation& location) override {
    CIDREL_ASSERT(position == get_last_position() + 1, "position {} after {}", position,
                  get_last_position());
    recent_.append(entry, writer_.needs_locations() ? &location : nullptr);
  }

  void set_request_hash(Hash128 hash) override { recent_.set_request_hash(hash); }
  Position get_last_position() const override { return recent_.get_last_position(); }
  bool has_capacity() const override { return writer_.has_capacity(); }
  uint64_t get_written_segment_count() const override { return writer_.get_segment_count(); }
  void request_sync() override { recent_.end_segment(); }

  Position get_durable_position() const override {
    const RecentEntries::Chunks& chunks = recent_.get_chunks();
    return chunks.empty() ? get_last_position() : chunks.front()->get_first_position() - 1;
  }

  void set_checkpoint_position(Position position) override {
    retention_.set_checkpoint_position(position);
  }
  bool needs_checkpoint() const override { return retention_.needs_checkpoint(); }

  Result<bool> stage_through(Position position, uint64_t epoch, ReplicaIndex source) override {
    if (!download_.has_attempt(position, epoch)) {
      writer_.forbid_references_through(position);
      download_.start({get_last_position() + 1, position}, epoch, source);
      if (get_durable_position() < position) request_sync();
    }
    Result<bool> outcome = download_.get_outcome();
    if (!outcome) {
      download_.cancel();
      return outcome;
    }
    return *outcome &&
           get_durable_position() >= std::min(download_.get_range().first - 1, position);
  }

  Position get_staging_gap_end() const override { return download_.get_last_lost_position(); }
  bool has_skipped_entries() const override {
    return get_staging_gap_end() != Position() ||
           staging_.get_oldest_peer_position() > get_last_position() + 1;
  }
  uint64_t get_fetched_staging_bytes() const override { return download_.get_fetched_bytes(); }
  Status record_source_trim(ReplicaIndex source) override {
    return repair_.record_source_trim(source);
  }
  void set_live_peers(const std::vector<ReplicaIndex>& peers) override {
    repair_.set_live_peers(peers);
  }
  void cancel_staging() override {
    download_.cancel();
    repair_.set_live_peers({});
  }

  void save_uncommitted_entries(UncommittedEntries entries,
                                std::function<void(const Status&)> on_saved) override {
    pending_save_ =
        std::make_shared<PendingSave>(PendingSave{std::move(entries), std::move(on_saved)});
  }

  void skip_to(Position position) override {
    CIDREL_ASSERT(position >= get_last_position(), "position {} before {}", position,
                  get_last_position());
    writer_.forbid_references_through(position);
    recent_.set_last_position(position);
    repair_job_.skip_pause();
  }

  void set_checkpoint_hash(Hash128 hash) override {
    set_request_hash(hash);
    catalog_.add_hash_point({get_last_position(), hash});
  }

  bool prepare_discard() override {
    // An earlier preparation may not have been followed by a discard.
    if (preserved_position_ != get_last_position()) {
      is_discard_prepared_ = false;
      preserved_position_ = get_last_position();
      writer_.forbid_references_through(kMaxPosition);
      request_sync();
      repair_job_.skip_pause();
    }
    return is_discard_prepared_;
  }

  void discard(std::function<void()> on_durable) override {
    preserved_position_.reset();
    pending_save_.reset();
    is_discard_prepared_ = false;
    if (!is_discarding_) discarded_branches_ = get_branches({{1}, get_last_position()});
    is_discarding_ = true;
    cancel_staging();
    recent_.set_last_position({});
    set_request_hash({});
    recent_.drop_oldest_chunks(recent_.get_chunks().size());
    writer_.begin_discard();
    catalog_.set_discarding(true);
    catalog_.set_log_prefix({{}, kMaxPosition});
    discard_callbacks_.push_back(std::move(on_durable));
  }

  Result<MonotonicTime> poll(MonotonicTime now) override {
    CIDREL_RETURN_IF_ERROR(status_);
    MonotonicTime wake_time = download_.poll(now, get_durable_position());
    const bool is_backfilling = download_.get_backfill_end() != Position();
    if (std::exchange(was_backfilling_, is_backfilling) && !is_backfilling)
      repair_job_.skip_pause();
    if (now >= next_estimate_time_) {
      next_estimate_time_ = now + options_.retry_interval;
      backfill_estimator_.record_amount(now, get_missing_count());
    }
    if (is_discarding_) {
      poll_discard();
      return kNever;
    }
    const auto is_due = [&](BackgroundJob& job) {
      const MonotonicTime due_time = job.get_due_time(now);
      if (due_time > now) wake_time = std::min(wake_time, due_time);
      return due_time <= now;
    };
    CIDREL_ASSIGN_OR_RETURN(const MonotonicTime write_time, writer_.poll(now));
    wake_time = std::min(wake_time, write_time);
    // Repairs and trims change the segments too, so they pause.
    const bool is_converting = preserved_position_ && !is_discard_prepared_;
    if (pending_save_) {
      if (!repair_job_.is_running()) start_pending_save();
    } else if (is_converting && get_durable_position() >= *preserved_position_ &&
               !retention_job_.is_running() && !conversion_job_.is_running() &&
               is_due(repair_job_)) {
      repair_job_.start_step([this](TaskRunner& /*runner*/) { return convert_next_segment(); },
                             [this](const Result<bool>& has_converted) {
                               is_discard_prepared_ =
                                   preserved_position_ == get_durable_position() && has_converted &&
                                   !*has_converted;
                             });
    } else if (!is_converting && is_due(repair_job_)) {
      start_repair_step();
    }
    if (archiver_) {
      wake_time =
          std::min(wake_time, archiver_->poll(now, get_durable_position(), get_last_position()));
      archive_reader_->expire_outcomes(now);
    }
    if (copy_verifier_)
      wake_time =
          std::min(wake_time, copy_verifier_->poll(now, [this] { return is_backfilled(); }));
    if (audit_ && audit_->is_requested() && is_due(get_audit_job())) {
      get_audit_job().start_step([this](TaskRunner& runner) -> Result<bool> {
        CIDREL_RETURN_IF_ERROR(audit_->run_audit(runner));
        return false;
      });
    }
    if (!is_converting && is_due(retention_job_)) {
      retention_job_.start_step([this](TaskRunner& runner) {
        return retention_.trim_segments(staging_.get_file_bytes(), runner);
      });
    }
    if (!is_converting && is_due(conversion_job_))
      conversion_job_.start_step(
          [this](TaskRunner& /*runner*/) { return retention_.convert_segment(); });
    if (find_peer_archive_ && is_due(*peer_archive_job_)) start_peer_archive_check();
    if (is_due(scrub_job_)) {
      scrub_job_.start_step([this](TaskRunner& /*runner*/) { return scrub_next_segment(); });
    }
    return wake_time;
  }

  Result<HistoryPage> read(const HistoryReadRequest& request) override {
    const Position last_position = get_last_position();
    HistoryReadRequest bounded = request;
    bounded.max_count = std::min<uint64_t>(request.max_count,
                                           PositionRange{request.from, last_position}.get_count());
    Result<HistoryPage> page =
        bounded.max_count == 0
            ? HistoryPage{}
            : read_with_hashes(std::bind_front(&OpenHistory::read_across_segments, this), bounded,
                               catalog_.get_hasher());
    if (!page) return page;
    page->last_position = last_position;
    if (request.needs_hashes && request.max_count == 0) {
      if (const auto hash = find_stored_hash(request.from - 1)) page->request_hashes = {*hash};
    }
    if (!page->is_trimmed || page->retention_bytes == 0)
      page->retention_bytes = options_.retention_bytes;
    page->branches = get_branches({request.from, request.from + page->entry_count - 1});
    return page;
  }

  Result<HistoryPage> read_unproven(const HistoryReadRequest& request) override {
    Result<HistoryPage> page = read(request);
    if (page || !unproven_reader_ || !request.is_archive_allowed || is_discarding_) return page;
    Result<HistoryPage> unproven = unproven_reader_->read(request, get_last_position());
    if (!unproven) return page;
    unproven->last_position = get_last_position();
    unproven->branches = get_branches({request.from, request.from + unproven->entry_count - 1});
    return unproven;
  }

  void register_methods(RpcRegistry& registry) override {
    if (archive_store_) archive_store_->register_methods(registry);
    receipts_.register_methods(registry);
    registry.register_method(kArchiveLocationMethod, [this](ByteView request) -> Result<Bytes> {
      if (!archive_) return Bytes();
      return ArchiveCopyVerifier::encode_location(*archive_, copy_verifier_.get(), request);
    });
    registry.register_method(kHistoryReadMethod, create_history_read_handler(get_source()));
    registry.register_method(kHistoryBlocksMethod, [this](ByteView request) -> Result<Bytes> {
      if (is_discarding_) return make_error("the history is being discarded");
      return repair_.handle_block_request(request);
    });
    registry.register_method(kHistoryAbsenceMethod, [this](ByteView request) -> Result<Bytes> {
      if (is_discarding_) return make_error("the history is being discarded");
      return repair_.handle_absence_request(request);
    });
    registry.register_method(kHistoryVerifyMethod, [this](ByteView request) -> Result<Bytes> {
      if (is_discarding_) return make_error("the history is being discarded");
      const std::optional<PositionRange> range = decode_value<PositionRange>(request);
      if (!range || range->get_count() == 0 || range->last > kMaxPosition)
        return make_error("malformed {} request", kHistoryVerifyMethod);
      CIDREL_ASSIGN_OR_RETURN(const Position next,
                              catalog_.verify_blocks(*range, kMaxHistoryPageBytes));
      return encode_values(next);
    });
  }

  uint64_t get_lost_count() const override { return repair_.get_lost_count(); }
  uint64_t get_missing_count() const override {
    const CatalogSummary summary = catalog_.get_summary();
    // The catalog counts a new segment's entries before get_durable_position() covers them.
    return summary.count_missing(std::max(get_durable_position(), summary.last_position));
  }

  std::optional<Duration> estimate_backfill_time() const override {
    return backfill_estimator_.estimate_remaining_time();
  }
  std::optional<PositionRange> find_first_gap() const override {
    const auto missing =
        catalog_.find_missing(catalog_.get_summary().first_position, get_durable_position());
    return missing ? std::optional(missing->range) : std::nullopt;
  }
  bool is_lost(Position position) const override {
    return repair_.find_range_lost_by_all_members(position).has_value();
  }
  std::vector<ReplicaIndex> list_possible_holders() const override {
    return repair_.list_possible_holders();
  }
  std::string describe_unverified_archive() const override {
    if (repair_.lacks_archive_directory()) {
      return fmt::format(
          "a peer's archive has log entries that this replica does not find in {}; mount "
          "log.archive_dir, which all hosts must share, and keep the peers' directories until then",
          archive_->get_location());
    }
    return copy_verifier_ ? copy_verifier_->describe_progress() : "";
  }
  bool has_damaged_archive_copy() const override {
    return repair_.lacks_archive_directory() ||
           (copy_verifier_ && copy_verifier_->has_found_damage());
  }
  Position get_orphaned_position() const override { return orphans_.get_orphaned_position(); }
  // A proxy takes earlier positions for unreadable, and the archive may have any of them.
  Position get_oldest_position() const override {
    if (archive_) return Position{1};
    // A replica that has abandoned its transfer executes the log from its start.
    const Position trim_end = catalog_.get_deferred_trim().end;
    return trim_end != Position() && trim_end <= get_durable_position() + 1
               ? trim_end
               : catalog_.get_first_position();
  }
  std::optional<PositionRange> find_archived_range() const override {
    if (!archive_) return std::nullopt;
    return PositionRange{archiver_->get_first_readable_position(),
                         catalog_.get_summary().archived_position};
  }

  void report_metrics(MetricSink& sink) const override {
    const CatalogSummary summary = catalog_.get_summary();
    const auto add_gauge = [&](const MetricName& name, uint64_t value) {
      sink.add_gauge(name, static_cast<double>(value));
    };
    add_gauge({"history_bytes", "Disk space of the log's segments."},
              summary.file_bytes + summary.log_bytes);
    add_gauge({"history_referenced_log_bytes", "The part of history_bytes in sealed log segments."},
              summary.log_bytes);
    add_gauge({"history_segments", "Segments on this replica's disk."}, summary.segment_count);
    add_gauge({"history_first_position", "Oldest position that is not trimmed from this disk."},
              summary.first_position.value);
    add_gauge({"history_missing_entries", "Entries that await backfill or repair."},
              get_missing_count());
    add_gauge({"history_staged_bytes", "Disk space of the segments that a state transfer fetched."},
              staging_.get_file_bytes());
    add_gauge({"history_unwritten_bytes", "Bytes of entries that are in no finished segment."},
              recent_.get_byte_count());
    add_gauge({"history_unarchived_entries", "Entries that await archiving."},
              archive_
                  ? PositionRange{summary.archived_position + 1, get_last_position()}.get_count()
                  : 0);
    add_gauge({"history_archive_failing", "1 if the last attempt to archive or trim failed."},
              retention_job_.is_failing() || (archiver_ && archiver_->is_failing()) ? 1 : 0);
    sink.add_counter({"history_uploaded_bytes_total", "Bytes uploaded to the archive."},
                     archive_ ? archive_->get_uploaded_bytes() : 0);
    sink.add_counter(
        {"history_verified_bytes_total", "Bytes downloaded from the archive to verify them."},
        archive_ ? archive_->get_compared_bytes() : 0);
  }

 private:
  struct PendingSave {
    UncommittedEntries entries;
    std::function<void(const Status&)> on_saved;
  };

  void start_repair_step() {
    repair_job_.start_step(
        [this, backfill_end = download_.get_backfill_end(), position = get_durable_position()](
            TaskRunner& runner) { return run_repair_step(backfill_end, position, runner); },
        [this](const Result<bool>& /*has_advanced*/) {
          const PositionRange range = repair_.take_backfill_range();
          if (range.get_count() > 0 && !is_discarding_ && !download_.has_transfer_attempt() &&
              download_.get_backfill_end() == Position()) {
            download_.start_backfill(range, get_branches(range).commit_epoch);
          }
        });
  }

  void start_pending_save() {
    const std::shared_ptr<PendingSave> save = std::exchange(pending_save_, nullptr);
    repair_job_.start_step(
        [this, save](TaskRunner& /*runner*/) -> Result<bool> {
          CIDREL_RETURN_IF_ERROR(orphans_.save_uncommitted_entries(save->entries));
          return true;
        },
        [save](const Result<bool>& result) {
          save->on_saved(result ? Status() : result.get_error());
        });
  }

  std::unique_ptr<HistoryArchive> create_archive(const HistoryEnvironment& environment) const {
    if (!archive_store_) return nullptr;
    return std::make_unique<HistoryArchive>(archive_store_, environment.cluster_id,
                                            environment.hasher);
  }

  std::unique_ptr<ArchiveChecker> create_checker(const HistoryEnvironment& environment) {
    if (!archive_) return nullptr;
    return std::make_unique<ArchiveChecker>(
        *archive_, catalog_, std::bind_front(&OpenHistory::read_for_archive, this),
        environment.get_log_identity, options_, receipts_, environment.runner_factory);
  }

  std::optional<ForkProver> create_prover(const HistoryEnvironment& environment) {
    if (!archive_) return std::nullopt;
    return ForkProver(*archive_, catalog_, std::bind_front(&OpenHistory::read_for_archive, this),
                      environment.get_log_identity, environment.derive_request_hashes,
                      options_.archive_delay);
  }

  // Most histories never need its thread.
  BackgroundJob& get_audit_job() {
    if (!audit_job_) {
      audit_job_.emplace(runner_factory_, "archive-audit", "history_archive_failed",
                         options_.retry_interval, options_.retry_interval, TaskPriority::kArchive);
    }
    return *audit_job_;
  }

  void create_peer_archive_job(const HistoryEnvironment& environment) {
    find_peer_archive_ =
        std::bind_front(find_peer_archive, std::ref(environment.peers), environment.peer_list);
    peer_archive_job_.emplace(environment.runner_factory, "archive-check", "history_archive_failed",
                              options_.retry_interval, options_.retry_interval,
                              TaskPriority::kBackground);
  }

  bool is_backfilled() const {
    return get_last_position() != Position() && get_missing_count() <= get_lost_count() &&
           catalog_.get_summary().archived_log_id.value_or(0) != 0;
  }

  void start_peer_archive_check() {
    const auto location = std::make_shared<std::optional<Bytes>>();
    peer_archive_job_->start_step(
        [location, find_archive = find_peer_archive_](TaskRunner& /*runner*/) -> Result<bool> {
          *location = find_archive();
          return false;
        },
        [this, location](const Result<bool>& /*result*/) {
          if (*location) find_peer_archive_ = nullptr;
          if (location->value_or("").empty()) return;
          status_ = make_error(
              "another replica archives to {}, but this one would trim without an archive; correct "
              "the configuration, or set log.abandoned_archive = {:?}",
              **location, **location);
        });
  }

  Result<HistoryPage> read_for_archive(HistoryReadRequest request) {
    request.is_archive_allowed = false;
    request.needs_hashes = true;
    Result<HistoryPage> page = read(request);
    // Memory may already hold another log's entries.
    if (is_discarding_) return make_error("the history is being discarded");
    return page;
  }

  // Unlike a client's read, it also finds the entries that this replica has not compared.
  Result<HistoryPage> read_for_repair(const HistoryReadRequest& request) {
    return read_with_hashes(
        [this](const auto& part) { return archive_reader_->read(part, get_last_position()); },
        request, catalog_.get_hasher());
  }

  // It does not need the entry at `position`, which a checkpoint or a damaged segment may end with.
  std::optional<Hash128> find_stored_hash(Position position) const {
    if (const auto point = catalog_.find_hash_point(position); point && point->position == position)
      return point->hash;
    const std::optional<CatalogEntry> segment = catalog_.find_at_or_after(position);
    return segment && segment->range.last == position ? segment->last_hash : std::nullopt;
  }

  HistorySource get_source() {
    return [this](const HistoryReadRequest& request) { return read(request); };
  }

  // A short page would shift a consumer's later requests off those that its proxy has prefetched.
  Result<HistoryPage> read_across_segments(HistoryReadRequest request) {
    request.needs_hashes = false;  // The caller hashes the whole page.
    CIDREL_ASSIGN_OR_RETURN(HistoryPage page, read_committed(request));
    while (page.entry_count > 0 && page.entry_count < request.max_count &&
           page.entries.size() < request.max_bytes) {
      const Position next = request.from + page.entry_count;
      const auto segment = catalog_.find_at_or_after(next - 1);
      if (!segment || segment->range.last != next - 1) break;
      const Result<HistoryPage> rest =
          read_committed({next, request.max_count - page.entry_count,
                          static_cast<uint32_t>(request.max_bytes - page.entries.size()),
                          /*is_archive_allowed=*/false});
      if (!rest || rest->entry_count == 0 || !extend_page(request, next, rest->entries, page))
        break;
    }
    return page;
  }

  // An entry moves from memory to a segment to the archive, and is added to the next before it is
  // removed from the previous. Looking in the same order cannot miss it.
  Result<HistoryPage> read_committed(const HistoryReadRequest& request) {
    if (auto page = recent_.read(request)) return *std::move(page);
    if (is_discarding_) return make_error("the history is being discarded");
    const bool is_staged = staging_.contains(request.from);
    Result<HistoryPage> page = catalog_.read(request);
    const CatalogSummary summary = catalog_.get_summary();
    const bool is_trimmed = request.from < summary.first_position;
    if (page) return page;
    if (is_staged && !is_trimmed) return make_error("position {} is being installed", request.from);
    const Position archive_end =
        std::max(summary.archived_position, repair_.find_unavailable_range(request.from).last);
    if (archive_ && request.is_archive_allowed && request.from <= archive_end) {
      CIDREL_PROBE("history.archive_read");
      Result<HistoryPage> archived = archive_reader_->read(request, archive_end);
      if (!archived) {
        // Without an error number, callers do not take an outage for the absence of the entry.
        const auto& [message, number] = archived.get_error();
        const bool is_final = number == kUnavailableObjectError || number == EBADMSG;
        if (is_final && !is_trimmed) return make_missing_error(request, page.get_error());
        // A learner with a higher retention limit may have the entry, and no proxy asks it.
        HistoryReadRequest disk_request = request;
        disk_request.is_archive_allowed = false;
        if (auto copy = is_final ? repair_.read_from_other_members(disk_request) : std::nullopt;
            copy && copy->entry_count > 0) {
          if (!request.needs_hashes) copy->request_hashes.clear();
          return *std::move(copy);
        }
        return Error{message, is_final ? kUnavailableObjectError : 0};
      }
      if (archived->is_loading) archived->oldest_position = summary.first_position;
      if (archived->is_trimmed && !is_trimmed) return make_missing_error(request, page.get_error());
      return archived;
    }
    // With the peers' limit in the page, its readers wait for the other members too. A proxy, which
    // cannot wait, must not tell its client that the entry is trimmed.
    auto [end, retention_bytes] = catalog_.get_deferred_trim();
    // They must also wait for the entries that this replica may adopt.
    if (const Position first_orphaned = orphans_.find_first_position(); first_orphaned < end)
      end = std::min(end, std::max(first_orphaned, repair_.find_absence_end(request.from)));
    if (request.can_wait && request.from < end) {
      return HistoryPage{.is_trimmed = true,
                         .oldest_position = end,
                         .dropped_position = end - 1,
                         .retention_bytes = retention_bytes};
    }
    if (!is_trimmed) return make_missing_error(request, page.get_error());
    return HistoryPage{.is_trimmed = true,
                       .oldest_position = summary.first_position,
                       .dropped_position = summary.dropped_position};
  }

  // For an entry that this replica should have. If no replica has it, a proxy would otherwise ask
  // again until its client's timeout.
  Error make_missing_error(const HistoryReadRequest& request, const Error& local_error) const {
    const auto lost =
        request.can_wait ? std::nullopt : repair_.find_range_lost_by_all_members(request.from);
    if (!lost || repair_.is_trimmed_by_peers(request.from)) return local_error;
    return {fmt::format("every replica has lost the positions {} to {}: {}", lost->first,
                        lost->last, local_error.message),
            kUnavailableObjectError};
  }

  Result<bool> run_repair_step(Position backfill_end, Position durable_position,
                               TaskRunner& runner) {
    CIDREL_RETURN_IF_ERROR(staging_.promote_segments(durable_position));
    CIDREL_RETURN_IF_ERROR(staging_.drop_trimmed_segments());
    CIDREL_RETURN_IF_ERROR(staging_.remove_staged_orphans(orphans_));
    const bool is_complete = catalog_.get_summary().count_missing(durable_position) == 0;
    if (is_complete) repair_.clear_gaps();
    CIDREL_RETURN_IF_ERROR(catalog_.remove_finished_deferred_trim());
    Result<bool> has_repaired =
        is_complete ? false : repair_.run_step(backfill_end, durable_position, runner, orphans_);
    if (has_repaired && *has_repaired) return true;
    // An orphan may be the last copy of its entries until each of its positions is stored again.
    CIDREL_RETURN_IF_ERROR(orphans_.remove_redundant_orphans(durable_position));
    return has_repaired;
  }

  // Returns false at the end of a pass.
  Result<bool> scrub_next_segment() {
    const auto segment = catalog_.find_at_or_after(scrub_position_);
    scrub_position_ = segment ? segment->range.last + 1 : Position{1};
    // The catalog records and logs damage.
    if (segment) std::ignore = catalog_.verify_segment(segment->range);
    return segment.has_value();
  }

  // Replaces the oldest readable reference segment by a full one. Returns false if none is left.
  Result<bool> convert_next_segment() {
    std::optional<CatalogEntry> segment = catalog_.find_oldest_reference_segment();
    while (segment && (!segment->referenced_log || segment->is_damaged || segment->is_unlinked)) {
      segment = catalog_.find_at_or_after(segment->range.last + 1);
    }
    if (!segment) {
      CIDREL_RETURN_IF_ERROR(orphans_.orphan_referenced_entries());
      return false;
    }
    CIDREL_ASSIGN_OR_RETURN(
        const SegmentInfo copy,
        copy_to_segment(std::bind_front(&SegmentCatalog::read, &catalog_), segment->range,
                        catalog_.get_file_system(), catalog_.get_directory(),
                        {.block_bytes = options_.block_bytes,
                         .handle_untagged = catalog_.get_untagged_handler()}));
    CIDREL_RETURN_IF_ERROR(catalog_.add_segment(copy));
    return true;
  }

  // The running steps may still publish entries of the old log, so they must end first.
  void poll_discard() {
    if (writer_.is_running() || repair_job_.is_running() || retention_job_.is_running() ||
        conversion_job_.is_running() || !download_.is_idle() ||
        (archiver_ && !archiver_->cancel_round())) {
      return;
    }
    writer_.finish_discard(
        [this, branches = discarded_branches_](TaskRunner& /*runner*/) -> Result<bool> {
          // The next log usually keeps most of these entries, and its copies may be damaged.
          CIDREL_RETURN_IF_ERROR(orphans_.orphan_full_segments(branches));
          CIDREL_RETURN_IF_ERROR(catalog_.clear());
          CIDREL_RETURN_IF_ERROR(orphans_.load());
          repair_.clear_gaps();
          if (archive_reader_) archive_reader_->clear_cache();
          if (unproven_reader_) unproven_reader_->clear_cache();
          CIDREL_RETURN_IF_ERROR(staging_.clear());
          return true;
        },
        [this](const Result<bool>& result) {
          if (!result) {
            status_ = result.get_error();
            return;
          }
          is_discarding_ = false;
          catalog_.set_discarding(false);
          for (const auto& callback : std::exchange(discard_callbacks_, {})) {
            if (callback) callback();
          }
        });
  }

  const HistoryOptions options_;
  TaskRunnerFactory& runner_factory_;
  SegmentCatalog catalog_;
  RecentEntries recent_;
  const std::shared_ptr<GuardedStore> archive_store_;
  const std::unique_ptr<HistoryArchive> archive_;
  ReceiptExchange receipts_;
  const std::unique_ptr<ArchiveChecker> checker_;
  std::unique_ptr<ForkAudit> audit_;
  std::optional<ArchiveReader> archive_reader_;
  std::optional<ArchiveReader> unproven_reader_;  // No client reads from its cache.
  std::atomic<bool> is_discarding_ = false;

  // Used by the owner and the completions only.
  std::optional<Position> preserved_position_;  // The last one when prepare_discard() began.
  LogBranches discarded_branches_;
  bool was_backfilling_ = false;
  bool is_discard_prepared_ = false;
  std::vector<std::function<void()>> discard_callbacks_;
  std::shared_ptr<PendingSave> pending_save_;
  Status status_;
  std::function<std::optional<Bytes>()> find_peer_archive_;  // Until a peer has answered.

  // Used by the background steps.
  OrphanStore orphans_;
  HistoryRepair repair_;
  HistoryRetention retention_;
  HistoryStaging staging_;
  Position scrub_position_{1};

  // Last, so that the steps end before anything that they use is destroyed.
  CompletionEstimator backfill_estimator_;
  MonotonicTime next_estimate_time_;
  HistoryWriter writer_;
  BackgroundJob repair_job_;
  BackgroundJob retention_job_;
  BackgroundJob conversion_job_;
  BackgroundJob scrub_job_;
  std::optional<BackgroundJob> peer_archive_job_;
  std::optional<BackgroundJob> audit_job_;
  StagingDownload download_;
  std::optional<Archiver> archiver_;
  std::unique_ptr<ArchiveCopyVerifier> copy_verifier_;
};

}  // namespace

Result<std::unique_ptr<History>> History::open(const HistoryEnvironment& environment,
                                               const HistoryOptions& options,
                                               Position checkpoint_position,
                                               const LogBranches& branches,
                                               const InheritedRanges& inherited_ranges,
                                               std::optional<Hash128> request_hash) {
  HistoryEnvironment completed = environment;
  if (!completed.archive_store) {
    CIDREL_ASSIGN_OR_RETURN(
        completed.archive_store,
        create_object_store(environment.file_system, options.archive,
                            fmt::format("replica-{}", environment.replica_index),
                            kStoreRetryTimeout));
  }
  CIDREL_RETURN_IF_ERROR(environment.file_system.create_directories(environment.directory));
  CIDREL_RETURN_IF_ERROR(claim_history_directory(environment.file_system, environment.directory,
                                                 environment.cluster_id));
  auto history = std::make_unique<OpenHistory>(completed, options, checkpoint_position);
  CIDREL_RETURN_IF_ERROR(
      history->load_catalog(completed, branches, inherited_ranges, request_hash));
  return history;
}

}  // namespace cidrel
