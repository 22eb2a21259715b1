#include "replica/archive_witness.h"

#include <algorithm>
#include <utility>

#include "base/background_task.h"
#include "disk/memory_file.h"
#include "history/archive/history_archive.h"

namespace cidrel {
namespace {

constexpr Duration kFirstAnswerTimeout = 1s;
constexpr Duration kArchiveRetryInterval = 1s;
constexpr ArchiveEvidence kNoEvidence;

// The time is not compared, because two replicas may have logged different attempts of a request.
bool have_equal_first_entries(const HistoryPage& left, const HistoryPage& right) {
  HistoryEntry left_entry;
  HistoryEntry right_entry;
  ByteReader(left.entries).read(left_entry);
  ByteReader(right.entries).read(right_entry);
  return left_entry.command == right_entry.command && left_entry.reply == right_entry.reply;
}

}  // namespace

ArchiveWitness::ArchiveWitness(std::shared_ptr<ObjectStore> store, const std::string& cluster_id,
                               History& history, TaskRunnerFactory& runner_factory)
    : archive_(std::make_unique<HistoryArchive>(std::move(store), cluster_id)),
      cluster_id_(cluster_id),
      history_(history),
      runner_(runner_factory.create_runner("archive-witness", TaskPriority::kLookup)) {}

ArchiveWitness::~ArchiveWitness() = default;

void ArchiveWitness::handle_request(ArchiveRequest request) {
  if (request == ArchiveRequest::kNone) return;
  // A new read would suspend the evidence against the log. After an outage, it must not wait for
  // the next retry, since this replica may lead before that.
  needs_new_entry_ |=
      !is_enabled_ || (entry_ ? evidence_.unmatched_position == Position() : !is_busy_);
  is_enabled_ = request == ArchiveRequest::kCompare;
}

const ArchiveEvidence& ArchiveWitness::poll(MonotonicTime now, LogId log_id,
                                            Position commit_position) {
  if (!is_enabled_) return kNoEvidence;
  if (now >= wait_deadline_) evidence_.is_awaited = false;
  if (is_busy_ || log_id == LogId{}) return needs_new_entry_ ? kNoEvidence : evidence_;
  if (log_id != evidence_.log_id || needs_new_entry_) {
    evidence_ = {.log_id = log_id, .is_awaited = std::exchange(needs_new_entry_, false)};
    entry_.reset();
    wait_deadline_ = now + kFirstAnswerTimeout;
    next_attempt_time_ = now;
  }
  if (!entry_ && now >= next_attempt_time_) {
    next_attempt_time_ = now + kArchiveRetryInterval;
    start_read();
  } else if (evidence_.unmatched_position != Position() && !evidence_.has_other_entry &&
             commit_position >= evidence_.unmatched_position) {
    start_comparison();
  }
  return evidence_;
}

void ArchiveWitness::start_read() {
  is_busy_ = true;
  submit_with_result(
      *runner_,
      [this, log_id = evidence_.log_id] {
        Result<ArchivedEntry> entry = read_last_entry(log_id);
        const Comparison comparison = entry ? compare_entry(*entry) : Comparison::kPending;
        return std::pair(std::move(entry), comparison);
      },
      [this](std::pair<Result<ArchivedEntry>, Comparison> outcome) {
        is_busy_ = evidence_.is_awaited = false;
        // The archiver reports an outage.
        if (!outcome.first) return;
        entry_ = *std::move(outcome.first);
        record_comparison(outcome.second);
      });
}

void ArchiveWitness::start_comparison() {
  is_busy_ = true;
  submit_with_result(
      *runner_, [this] { return compare_entry(*entry_); },
      [this](Comparison comparison) {
        is_busy_ = false;
        record_comparison(comparison);
      });
}

void ArchiveWitness::record_comparison(Comparison comparison) {
  evidence_.unmatched_position =
      comparison == Comparison::kDoesNotDiffer ? Position() : entry_->position;
  evidence_.has_other_entry = comparison == Comparison::kDiffers;
}

Result<ArchiveWitness::ArchivedEntry> ArchiveWitness::read_last_entry(LogId log_id) const {
  ObjectStore& store = archive_->get_store();
  TaskRunner* runner = runner_.get();
  CIDREL_RETURN_IF_ERROR(store.check_prefix(cluster_id_));
  CIDREL_ASSIGN_OR_RETURN(const ArchiveForks forks, archive_->find_forks(log_id.value, runner));
  for (Position end = kMaxPosition + 1;;) {
    CIDREL_ASSIGN_OR_RETURN(const Position position,
                            archive_->find_last_position_before(forks, end, runner));
    if (position == Position()) return ArchivedEntry{};
    CIDREL_ASSIGN_OR_RETURN(const auto objects, archive_->list_objects(forks, position, runner));
    // An inherited object was not committed under `log_id`.
    if (objects.empty() || objects.front().log_id != log_id.value) return ArchivedEntry{};
    const ArchiveObject& object = objects.front();
    CIDREL_ASSIGN_OR_RETURN(ObjectPart part, store.get_object(object.key, {}, runner));
    const Result<SegmentReader> reader =
        archive_->open_object(std::make_shared<MemoryFile>(std::move(part.content)), object);
    Result<HistoryPage> page =
        reader ? reader->read({.from = position, .max_count = 1}) : reader.get_error();
    if (page) return ArchivedEntry{position, *std::move(page), reader->find_request_hash(position)};
    // A damaged or misplaced object proves nothing, but its predecessor may.
    end = std::min(object.range.first, end - 1);
  }
}

ArchiveWitness::Comparison ArchiveWitness::compare_entry(const ArchivedEntry& entry) const {
  if (entry.position == Position()) return Comparison::kDoesNotDiffer;
  const Result<HistoryPage> page = history_.read(
      {.from = entry.position, .max_count = 1, .is_archive_allowed = false, .needs_hashes = true});
  // Other replicas compare an entry that this one has trimmed or lost.
  if (!page || page->is_trimmed) return Comparison::kDoesNotDiffer;
  if (page->entry_count == 0) return Comparison::kPending;
  const bool has_other_hash = entry.request_hash && !page->request_hashes.empty() &&
                              page->request_hashes.back() != *entry.request_hash;
  return has_other_hash || !have_equal_first_entries(*page, entry.page)
             ? Comparison::kDiffers
             : Comparison::kDoesNotDiffer;
}

}  // namespace cidrel
