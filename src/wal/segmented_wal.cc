#include "wal/segmented_wal.h"

#include <algorithm>

#include "base/coverage.h"
#include "base/hash.h"
#include "base/logging.h"
#include "disk/io_scheduler.h"
#include "wal/memory_tail.h"
#include "wal/segment_preallocator.h"
#include "wal/wal_encoder.h"

namespace cidrel {
namespace {

// Beyond `buffer_bytes`. Only records that ignore has_capacity() can reach it.
constexpr uint64_t kMaxOverflowBytes = uint64_t{256} << 20;
constexpr Duration kPrefillSuspension = 250ms;

// With the directory in the name, no other log of the machine shares the tail.
std::string get_tail_name(const std::string& instance_name,
                          const std::string& canonical_directory) {
  return fmt::format("cidrel-wal-{:016x}",
                     compute_checksum(encode_values(instance_name, canonical_directory)));
}

// The name that releases 0.1.0 and 0.2.0 used. It may belong to another directory.
std::string get_legacy_tail_name(const std::string& instance_name) {
  return fmt::format("cidrel-wal-{:016x}", compute_checksum(instance_name));
}

// The names under which the previous run's tail with `token` may be found.
std::vector<std::string> list_tail_names(const std::string& instance_name,
                                         const std::string& tail_name,
                                         const std::optional<std::string>& previous_directory,
                                         uint64_t token) {
  const std::string previous_name =
      previous_directory ? get_tail_name(instance_name, *previous_directory) : tail_name;
  return {tail_name, previous_name, get_legacy_tail_name(instance_name),
          MemoryTail::get_saved_name(tail_name, token),
          MemoryTail::get_saved_name(previous_name, token)};
}

Status write_synchronously(SegmentStore& store, const WalWrite& write) {
  while (store.get_end_block() < write.end_block)
    CIDREL_RETURN_IF_ERROR(store.add_prefilled_segment());
  if (const ByteView body = write.build_body(store.get_blocks_per_segment()); !body.empty())
    CIDREL_RETURN_IF_ERROR(store.write_blocks(write.first_block + 1, body));
  return store.write_blocks(write.first_block, write.get_head());
}

Status drain_encoder(SegmentStore& store, WalEncoder& encoder) {
  while (encoder.has_write()) {
    WalWrite write = encoder.take_write();
    CIDREL_RETURN_IF_ERROR(write_synchronously(store, write));
    encoder.retire_write(std::move(write));
  }
  return {};
}

// Marks the log as complete on disk, and removes the memory tail.
Status retire_memory_tail(FileSystem& file_system, const std::string& tail_name,
                          SegmentStore& store) {
  CIDREL_RETURN_IF_ERROR(store.set_tail_token(0));
  // Any user of the machine can create a file of that name, which must not stop the replica.
  const Status removed = file_system.remove_shared_memory(tail_name);
  if (!removed)
    log_event(LogLevel::kWarning, "file_removal_failed", "{}", removed.get_error().message);
  return {};
}

// For a tail that this log has not used. Its own directory may return to this path, as after a
// start on a volume that was not mounted.
Status retire_foreign_tail(FileSystem& file_system, const std::string& tail_name,
                           SegmentStore& store) {
  if (const Status saved = MemoryTail::save_copy(file_system, tail_name); !saved)
    log_event(LogLevel::kWarning, "wal_tail_not_saved", "{}", saved.get_error().message);
  return retire_memory_tail(file_system, tail_name, store);
}

// Moves the previous run's unflushed records to the disk, or records their loss there.
Status recover_memory_tail(const WalEnvironment& environment, const std::string& tail_name,
                           SegmentStore& store, WalDecoder& decoder, WalEncoder& encoder) {
  FileSystem& file_system = environment.file_system;
  const uint64_t token = store.get_manifest().tail_token;
  if (token == 0) return retire_foreign_tail(file_system, tail_name, store);
  const std::optional<std::string>& previous_directory = environment.previous_directory;
  for (const std::string& name :
       list_tail_names(environment.instance_name, tail_name, previous_directory, token)) {
    std::vector<Bytes> records;
    CIDREL_ASSIGN_OR_RETURN(
        const bool is_complete,
        MemoryTail::restore(file_system, name, token, decoder.get_last_sequence(), records));
    if (!is_complete) continue;
    for (const Bytes& record : records) {
      encoder.append_record(record, {});
      decoder.deliver_record(record);
    }
    CIDREL_RETURN_IF_ERROR(drain_encoder(store, encoder));
    // A copy has the token of its original, which may still use the tail.
    return retire_memory_tail(file_system, previous_directory ? name : tail_name, store);
  }
  CIDREL_PROBE("wal.memory_tail_lost");
  log_event(LogLevel::kWarning, "wal_tail_lost",
            "{} was not shut down cleanly, and its memory tail or manifest is missing or does not "
            "match",
            environment.directory);
  encoder.append_gap();
  decoder.report_gap();
  CIDREL_RETURN_IF_ERROR(drain_encoder(store, encoder));
  return retire_foreign_tail(file_system, tail_name, store);
}

class OpenWal final : public SegmentedWal {
 public:
  OpenWal(const WalEnvironment& environment, const WalOptions& options, std::string tail_name,
          uint64_t blocks_per_segment, WalEncoder encoder, std::optional<MemoryTail> tail,
          std::unique_ptr<SegmentPreallocator> supply)
      : environment_(environment),
        options_(options),
        tail_name_(std::move(tail_name)),
        blocks_per_segment_(blocks_per_segment),
        encoder_(std::move(encoder)),
        tail_(std::move(tail)),
        preallocator_(std::move(supply)),
        submitted_end_(encoder_.get_append_block()),
        flushed_end_(submitted_end_),
        flushed_sequence_(encoder_.get_last_sequence()),
        queue_(environment.file_system.create_write_queue(
            get_max_flush_count(/*has_backlog=*/true, /*is_prefilled=*/false),
            environment.wake_owner)) {}

  WalSequence append(ByteView header, ByteView body) override {
    const WalSequence sequence = encoder_.append_record(header, body);
    if (tail_ && status_) tail_->append(sequence, header, body);
    return sequence;
  }

  WalSequence get_durable_sequence() const override {
    return tail_ ? tail_->get_durable_sequence() : flushed_sequence_;
  }
  Duration get_flush_time() const override { return typical_flush_time_; }
  bool is_flush_awaited() const override { return !tail_; }
  bool has_backlog() const override {
    return get_unflushed_bytes() > std::min(options_.segment_bytes, options_.buffer_bytes) / 4;
  }
  WalSequence get_flushed_sequence() const override { return flushed_sequence_; }
  WalSequence get_last_sequence() const override { return encoder_.get_last_sequence(); }

  bool has_capacity() const override {
    return get_unflushed_bytes() < options_.buffer_bytes &&
           preallocator_->has_capacity(encoder_.get_append_block());
  }

  bool is_at_size_limit() const override {
    return preallocator_->is_at_size_limit(encoder_.get_append_block());
  }

  void extend_size_limit(bool is_needed) override {
    preallocator_->extend_size_limit(is_needed, encoder_.get_append_block());
  }
  void release_before(WalSequence sequence) override {
    released_sequence_ = std::max(released_sequence_, sequence);
  }
  void retain_for_peers(LogIndex index) override { first_peer_index_ = index; }

  Status collect_completions(MonotonicTime now) override {
    if (status_ && !preallocator_->get_status()) status_ = preallocator_->get_status();
    if (status_ && get_unflushed_bytes() > options_.buffer_bytes + kMaxOverflowBytes) {
      status_ = make_error("{} bytes of the write-ahead log in {} wait for a stalled or full disk",
                           get_unflushed_bytes(), environment_.directory);
    }
    while (status_ && !flushes_.empty()) {
      std::optional<WriteCompletion> completion = queue_->take_completion();
      if (!completion) break;
      status_ = std::move(completion->status);
      if (status_) complete_step(flushes_[completion->tag - retired_flush_count_], now);
    }
    if (status_ && !flushes_.empty()) retire_flushes();
    return status_;
  }

  MonotonicTime start_writes(MonotonicTime now) override {
    if (!status_) return kNever;
    start_heads();
    // On a slow disk, completions are too rare to keep the log active.
    if (has_backlog()) report_log_activity(now);
    preallocator_->poll(now, {flushed_end_, encoder_.get_append_block(),
                              std::min(released_sequence_, flushed_sequence_ + 1),
                              encoder_.get_bookmark().get_index(), first_peer_index_,
                              options_.prefills_segments && now >= prefill_resume_time_});
    while (encoder_.has_write() && preallocator_->find_file(submitted_end_) != nullptr &&
           flushes_.size() < get_max_flush_count(encoder_.has_full_write(),
                                                 preallocator_->is_prefilled(submitted_end_))) {
      pending_since_ = std::min(pending_since_, now);
      if (const MonotonicTime due_time = get_flush_due_time(); due_time > now) return due_time;
      start_flush(now);
    }
    return kNever;
  }

  Status close() override {
    CIDREL_RETURN_IF_ERROR(status_);
    SegmentStore& store = preallocator_->stop();
    queue_.reset();
    status_ = make_error("the write-ahead log in {} is closed", environment_.directory);
    // The outcome of these writes is unknown. Repeating one leaves each sector old or identical.
    for (const Flush& flush : flushes_) {
      CIDREL_RETURN_IF_ERROR(write_synchronously(store, flush.write));
    }
    CIDREL_RETURN_IF_ERROR(drain_encoder(store, encoder_));
    flushed_sequence_ = encoder_.get_last_sequence();
    tail_.reset();
    return retire_memory_tail(environment_.file_system, tail_name_, store);
  }

  uint64_t get_retained_bytes() const override {
    return preallocator_->get_retained_bytes(encoder_.get_append_block());
  }

  void report_metrics(MetricSink& sink) const override {
    sink.add_histogram({"wal_flush_seconds", "Time from the start of a flush to its completion."},
                       flush_histogram_);
    sink.add_counter({"wal_flushed_bytes_total", "Bytes flushed, including padding."},
                     environment_.stored_log->get_flushed_bytes());
    sink.add_counter({"wal_two_step_flushes_total",
                      "Flushes to segments that were not prefilled, which take longer."},
                     two_step_flush_count_);
    sink.add_counter({"wal_segment_creations_total", "Attempts to create a new segment."},
                     preallocator_->get_created_count());
    sink.add_gauge({"wal_unflushed_bytes", "Bytes that wait for a flush."},
                   static_cast<double>(get_unflushed_bytes()));
    sink.add_gauge({"wal_retained_bytes", "Disk space of the records that are not released."},
                   static_cast<double>(get_retained_bytes()));
    sink.add_gauge({"wal_allocated_bytes", "Disk space of all segments."},
                   static_cast<double>(preallocator_->get_allocated_bytes()));
    sink.add_gauge({"wal_has_capacity", "1 if the write-ahead log accepts payloads."},
                   has_capacity() ? 1 : 0);
  }

 private:
  // A flush to a prefilled segment starts at kLastWriteRunning. For the others, see WalWrite.
  enum class FlushState { kBodyRunning, kBodyDurable, kLastWriteRunning, kDurable };
  struct Flush {
    WalWrite write;
    MonotonicTime start_time;
    FlushState state = FlushState::kLastWriteRunning;
  };

  uint64_t get_unflushed_bytes() const {
    return (encoder_.get_append_block() - flushed_end_) * kWalBlockBytes;
  }

  // A backlog needs the disk's bandwidth rather than its lowest latency.
  uint64_t get_max_flush_count(bool has_backlog, bool is_prefilled) const {
    const uint64_t step_count = is_prefilled ? 1 : 2;
    return std::min(options_.flushes_in_flight * (has_backlog ? 2 * step_count : 1),
                    kMaxFlushesInFlight);
  }

  MonotonicTime get_flush_due_time() const {
    if (encoder_.has_full_write()) return pending_since_;
    // Nothing waits for the flush in memory mode, unless a record did not fit in the tail.
    if (tail_ && tail_->get_durable_sequence() == get_last_sequence()) {
      return pending_since_ + options_.lazy_flush_delay;
    }
    if (flushes_.empty()) return pending_since_;
    // Evenly spaced flushes minimize the wait for the next one. Unpaced, they would start together.
    return flushes_.back().start_time +
           typical_flush_time_ / static_cast<int64_t>(options_.flushes_in_flight);
  }

  void submit_blocks(size_t flush_index, BlockNumber first_block, ByteView blocks) {
    queue_->submit(*preallocator_->find_file(first_block),
                   first_block % blocks_per_segment_ * kWalBlockBytes, blocks,
                   retired_flush_count_ + flush_index);
  }

  void start_flush(MonotonicTime now) {
    Flush& flush = flushes_.emplace_back(Flush{encoder_.take_write(), now});
    const WalWrite& write = flush.write;
    submitted_end_ = write.end_block;
    pending_since_ = kNever;
    preallocator_->add_segment_start(
        {write.first_block / blocks_per_segment_, write.first_sequence});
    if (tail_) tail_->mark_flush_start();
    mean_flush_bytes_ += write.get_bytes().size() / 128 - mean_flush_bytes_ / 128;
    // Flushes nearer to the largest size than to the smallest are limited by the disk's bandwidth,
    // which prefilling would halve.
    if (mean_flush_bytes_ > (options_.flush_bytes + kWalBlockBytes) / 2)
      prefill_resume_time_ = now + kPrefillSuspension;

    if (preallocator_->is_prefilled(write.first_block))
      return submit_blocks(flushes_.size() - 1, write.first_block, write.get_bytes());
    CIDREL_PROBE("wal.two_step_flush");
    ++two_step_flush_count_;
    const ByteView body = write.build_body(blocks_per_segment_);
    flush.state = body.empty() ? FlushState::kBodyDurable : FlushState::kBodyRunning;
    if (body.empty()) return start_heads();
    submit_blocks(flushes_.size() - 1, write.first_block + 1, body);
  }

  void start_heads() {
    for (size_t index = 0; index < flushes_.size(); ++index) {
      Flush& flush = flushes_[index];
      // The end marker of the previous body must not overwrite the head.
      if (flush.state == FlushState::kBodyRunning) return;
      if (flush.state != FlushState::kBodyDurable) continue;
      flush.state = FlushState::kLastWriteRunning;
      submit_blocks(index, flush.write.first_block, flush.write.get_head());
    }
  }

  void report_log_activity(MonotonicTime now) const {
    environment_.file_system.get_io_scheduler().record_log_write(now, get_unflushed_bytes());
  }

  void complete_step(Flush& flush, MonotonicTime now) {
    if (flush.state == FlushState::kBodyRunning) {
      flush.state = FlushState::kBodyDurable;
      return;
    }
    flush.state = FlushState::kDurable;
    const Duration flush_time = now - flush.start_time;
    flush_histogram_.record(flush_time);
    report_log_activity(now);
    // The cap keeps one stall from delaying the flushes after it.
    typical_flush_time_ +=
        (std::min(flush_time, 2 * typical_flush_time_) - typical_flush_time_) / 8;
  }

  void retire_flushes() {
    for (; !flushes_.empty() && flushes_.front().state == FlushState::kDurable;
         flushes_.pop_front()) {
      WalWrite& write = flushes_.front().write;
      flushed_end_ = write.end_block;
      flushed_sequence_ = write.last_sequence;
      environment_.stored_log->record_flush(flushed_end_, write.bookmark);
      ++retired_flush_count_;
      encoder_.retire_write(std::move(write));
    }
    if (tail_) tail_->handle_flush(flushed_sequence_);
  }

  const WalEnvironment environment_;
  const WalOptions options_;
  const std::string tail_name_;
  const uint64_t blocks_per_segment_;
  WalEncoder encoder_;
  std::optional<MemoryTail> tail_;
  std::deque<Flush> flushes_;  // Started, and not yet part of the durable prefix.
  std::unique_ptr<SegmentPreallocator> preallocator_;
  BlockNumber submitted_end_;
  BlockNumber flushed_end_;
  WalSequence flushed_sequence_;
  WalSequence released_sequence_;
  LogIndex first_peer_index_ = StoredLog::kRetainNothing;
  MonotonicTime pending_since_ = kNever;
  Duration typical_flush_time_ = 100us;
  uint64_t mean_flush_bytes_ = 0;
  MonotonicTime prefill_resume_time_;
  uint64_t two_step_flush_count_ = 0;
  uint64_t retired_flush_count_ = 0;
  Histogram flush_histogram_;
  Status status_;
  std::unique_ptr<DurableWriteQueue> queue_;  // Last, because it uses the buffers and the files.
};

}  // namespace

Result<std::unique_ptr<SegmentedWal>> SegmentedWal::open(WalEnvironment environment,
                                                         const WalOptions& options,
                                                         WalReplayHandler& handler) {
  CIDREL_ASSERT(options.segment_bytes % kWalBlockBytes == 0 && options.segment_bytes > 0 &&
                options.flush_bytes % kWalBlockBytes == 0 && options.flush_bytes > 0 &&
                options.flush_bytes <= kMaxFlushBytes && options.flushes_in_flight > 0 &&
                options.flushes_in_flight <= kMaxFlushesInFlight);
  FileSystem& file_system = environment.file_system;
  CIDREL_RETURN_IF_ERROR(file_system.create_directories(environment.directory));
  CIDREL_ASSIGN_OR_RETURN(SegmentStore store, SegmentStore::load(file_system, environment.directory,
                                                                 options.segment_bytes));
  if (!environment.stored_log) {
    CIDREL_ASSIGN_OR_RETURN(environment.stored_log,
                            SegmentedLog::open(file_system, environment.directory));
  }
  WalDecoder decoder(handler);
  CIDREL_ASSIGN_OR_RETURN(const WalScan scan, scan_wal(store, OpenMode::kUpdate, decoder));
  if (scan.has_invalid_sectors) {
    log_event(LogLevel::kWarning, "wal_damaged", "{} has damaged or missing blocks",
              environment.directory);
  }
  CIDREL_RETURN_IF_ERROR(repair_wal(store, scan));
  const uint64_t blocks_per_segment = store.get_blocks_per_segment();
  // Reads search by sequence and by bookmark, so both must continue those of the sealed segments.
  if (scan.segment_starts.empty()) {
    CIDREL_ASSIGN_OR_RETURN(const auto header, environment.stored_log->find_last_header());
    if (header) decoder.skip_block(*header);
  }
  WalEncoder encoder(scan.end_block, decoder.get_last_sequence(), decoder.get_bookmark(),
                     blocks_per_segment, options.flush_bytes);
  CIDREL_ASSIGN_OR_RETURN(const std::string path,
                          file_system.get_canonical_path(environment.directory));
  const std::string tail_name = get_tail_name(environment.instance_name, path);
  CIDREL_RETURN_IF_ERROR(recover_memory_tail(environment, tail_name, store, decoder, encoder));
  environment.stored_log->attach_writer(blocks_per_segment, encoder.get_append_block());

  std::optional<MemoryTail> tail;
  if (environment.durability == Durability::kMemory) {
    const uint64_t token =
        compute_checksum(encode_values(store.get_manifest()), environment.boot_nonce) | 1;
    CIDREL_ASSIGN_OR_RETURN(tail, MemoryTail::create(file_system, tail_name, options.buffer_bytes,
                                                     token, encoder.get_last_sequence()));
    CIDREL_RETURN_IF_ERROR(store.set_tail_token(token));
  }
  CIDREL_ASSIGN_OR_RETURN(
      auto supply, SegmentPreallocator::open(
                       std::move(store), scan, encoder.get_append_block(),
                       {options.max_bytes, environment.min_free_bytes, options.catch_up_bytes,
                        std::min(options.catch_up_bytes, environment.max_replay_bytes)},
                       *environment.stored_log, environment.runner_factory));
  return std::make_unique<OpenWal>(environment, options, tail_name, blocks_per_segment,
                                   std::move(encoder), std::move(tail), std::move(supply));
}

Result<WalInspection> inspect_wal(FileSystem& file_system, const std::string& directory,
                                  WalReplayHandler& handler, const std::string& instance_name,
                                  const std::optional<std::string>& previous_directory) {
  CIDREL_ASSIGN_OR_RETURN(const SegmentStore store,
                          SegmentStore::load(file_system, directory, WalOptions().segment_bytes));
  WalDecoder decoder(handler);
  CIDREL_RETURN_IF_ERROR(scan_wal(store, OpenMode::kRead, decoder));
  const uint64_t token = store.get_manifest().tail_token;
  if (token == kLostManifestToken) decoder.report_gap();
  if (token == kLostManifestToken || token == 0) return WalInspection{decoder.get_last_sequence()};
  CIDREL_ASSIGN_OR_RETURN(const std::string path, file_system.get_canonical_path(directory));
  for (const std::string& name : list_tail_names(instance_name, get_tail_name(instance_name, path),
                                                 previous_directory, token)) {
    std::vector<Bytes> records;
    CIDREL_ASSIGN_OR_RETURN(
        const bool is_complete,
        MemoryTail::restore(file_system, name, token, decoder.get_last_sequence(), records));
    if (!is_complete) continue;
    for (const Bytes& record : records) decoder.deliver_record(record);
    return WalInspection{decoder.get_last_sequence()};
  }
  decoder.report_gap();
  return WalInspection{.last_sequence = decoder.get_last_sequence(), .is_memory_tail_lost = true};
}

}  // namespace cidrel
