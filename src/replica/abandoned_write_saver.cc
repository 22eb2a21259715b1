#include "replica/abandoned_write_saver.h"

#include <algorithm>
#include <ranges>
#include <span>
#include <utility>

#include "base/logging.h"
#include "disk/data_layout.h"
#include "disk/file_util.h"
#include "history/archive/archive_reader.h"
#include "history/segment/segment_catalog.h"
#include "net/old_release.h"
#include "node/json_text.h"
#include "protocol/types/quorum.h"
#include "state/command_words.h"
#include "state/key_hasher.h"
#include "state/prepared_batch.h"
#include "state/reply.h"

namespace cidrel {
namespace {

constexpr std::string_view kBranchesMethod = "history.branches";
constexpr Duration kRetryInterval = 200ms;
constexpr size_t kLogPageBytes = size_t{1} << 20;

struct LogOutline {
  Position last_position;
  LogBranches branches;
  InheritedRanges inherited_ranges;
  CIDREL_FIELDS(last_position, branches, inherited_ranges)
};

// Returns nothing if `source` runs release 0.4.0.
Result<std::optional<LogOutline>> fetch_log_outline(PeerRpcClient& peers, ReplicaIndex source) {
  const Result<Bytes> answer = peers.call(source, kBranchesMethod, {});
  if (!answer) {
    if (!indicates_missing_method(answer.get_error())) return answer.get_error();
    return std::optional<LogOutline>();
  }
  std::optional<LogOutline> outline = decode_value<LogOutline>(*answer);
  if (!outline) return make_error("the answer to {} is malformed", kBranchesMethod);
  return outline;
}

// Returns the first position that the log of `outline` may lack, for the entries of `range` with
// `branches` that were committed in `epoch`. It may be outside `range`.
Position find_branch_position(const LogOutline& outline, const LogBranches& branches,
                              PositionRange range, uint64_t epoch) {
  range.last = std::min(range.last, outline.last_position);
  Position position = branches.find_conflict(outline.branches, range).value_or(range.last + 1);
  for (const InheritedRange& inherited : outline.inherited_ranges) {
    if (inherited.commit_epoch > epoch) position = std::min(position, inherited.positions.first);
  }
  return position;
}

// Creates its file with the first line.
class LineFile {
 public:
  LineFile(FileSystem& file_system, const std::string& data_directory, std::string_view name)
      : file_system_(file_system),
        directory_(join_path(data_directory, kAbandonedDirectoryName)),
        path_(join_path(directory_, name)) {}

  Status append_line(const std::string& line) {
    ++line_count_;
    return write_line(line);
  }

  // Records that the entries from `first` to `last` are unreadable. `unit` is plural.
  Status append_omission(std::string_view unit, uint64_t first, uint64_t last) {
    omitted_count_ += last - first + 1;
    return write_line(fmt::format(R"({{"omitted_{}":[{},{}]}})", unit, first, last));
  }

  Status finish_file() {
    if (!writer_) return {};
    CIDREL_RETURN_IF_ERROR(writer_->finish());
    log_event(LogLevel::kWarning, "writes_abandoned",
              "{} has {} writes that the cluster's log may lack{}", path_, line_count_,
              omitted_count_ == 0
                  ? ""
                  : fmt::format(", and omits {} unreadable entries", omitted_count_));
    return {};
  }

 private:
  Status write_line(const std::string& line) {
    if (!writer_) {
      CIDREL_RETURN_IF_ERROR(file_system_.create_directories(directory_));
      CIDREL_ASSIGN_OR_RETURN(writer_, SequentialFileWriter::create(file_system_, path_));
    }
    return writer_->append(line + '\n');
  }

  FileSystem& file_system_;
  const std::string directory_;
  const std::string path_;
  std::unique_ptr<SequentialFileWriter> writer_;
  uint64_t line_count_ = 0;
  uint64_t omitted_count_ = 0;
};

std::string format_command(const ParsedCommand& command) {
  const CommandWords words(command);
  std::string text;
  for (const ByteView word : words.get_words())
    text += (text.empty() ? "[" : ",") + format_json_bytes(word);
  return text + ']';
}

// Removes the element, with any nested ones, from `elements`.
std::string format_element(std::span<const ReplyElement>& elements) {
  const ReplyElement& element = elements.front();
  elements = elements.subspan(1);
  if (element.type == ReplyElement::Type::kNull) return "null";
  if (element.type == ReplyElement::Type::kInteger) return std::to_string(element.integer);
  if (element.type == ReplyElement::Type::kBytes) return format_json_bytes(element.bytes);
  std::string text = "[";
  for (int64_t index = 0; index < element.integer && !elements.empty(); ++index)
    text += (index == 0 ? "" : ",") + format_element(elements);
  return text + ']';
}

std::string format_reply(const DecodedReply& reply) {
  if (reply.shape == ReplyShape::kPosition) return std::to_string(reply.position.value);
  if (reply.shape == ReplyShape::kError) return format_json_bytes(reply.error);
  if (reply.shape != ReplyShape::kArray) return "null";
  std::string text = fmt::format("[{}", reply.position);
  for (auto elements = reply.get_elements(); !elements.empty();)
    text += ',' + format_element(elements);
  return text + ']';
}

// The canonical form is kept if this program cannot decode it.
std::string format_entry(const CommandTable& commands, Position position,
                         const HistoryEntry& entry) {
  ParsedCommand command;
  DecodedReply reply;
  const bool is_decoded = commands.decode_command(entry.command, command) &&
                          decode_reply(entry.reply, commands.get_status_names(), reply);
  return fmt::format(R"({{"position":{},"time_us":{},"command":{},"reply":{}}})", position,
                     entry.wall_time_us,
                     is_decoded ? format_command(command) : format_json_bytes(entry.command),
                     is_decoded ? format_reply(reply) : format_json_bytes(entry.reply));
}

// For the writes of log entries that have no position and no reply.
class EntryFile : public LineFile {
 public:
  EntryFile(const AbandonedWriteSaver::Parameters& parameters, const CommandTable& commands,
            std::string_view name)
      : LineFile(parameters.file_system, parameters.data_directory, name),
        hasher_(parameters.request_id_key),
        preparer_(commands, hasher_) {}

  Status append_writes(LogIndex index, const SharedBytes& payload) {
    preparer_.prepare_batch(payload, batch_);
    for (const PreparedCommand& command : batch_.commands) {
      if (!command.parsed.spec->is_write()) continue;
      CIDREL_RETURN_IF_ERROR(append_line(
          fmt::format(R"({{"index":{},"command":{}}})", index, format_command(command.parsed))));
    }
    return {};
  }

 private:
  const KeyHasher hasher_;
  BatchPreparer preparer_;
  PreparedBatch batch_;
};

// Returns the index that follows the range of entries from `index` that `log` does not store.
LogIndex skip_missing_entries(const StoredLog& log, LogIndex index, LogIndex last_index) {
  const auto indexes = std::views::iota(index.value + 1, last_index.value + 1);
  const auto end = std::ranges::partition_point(indexes, [&](uint64_t value) {
    const Result<LogPage> page = log.read_page({value}, {value}, 1);
    return !page && page.get_error().error_number == ENOENT;
  });
  return end == indexes.end() ? last_index + 1 : LogIndex{*end};
}

}  // namespace

AbandonedWriteSaver::AbandonedWriteSaver(Parameters parameters)
    : parameters_(std::move(parameters)), commands_(parameters_.state_machine) {}

void AbandonedWriteSaver::register_methods(RpcRegistry& registry) {
  registry.register_method(
      kBranchesMethod, [&history = parameters_.history](ByteView) -> Result<Bytes> {
        CIDREL_ASSIGN_OR_RETURN(const HistoryPage page,
                                history.read({.from = {1}, .max_count = 0}));
        return encode_values(LogOutline{page.last_position,
                                        history.get_branches({{1}, page.last_position}),
                                        history.get_inherited_ranges()});
      });
}

Status AbandonedWriteSaver::save_uncommitted_writes(const ReplicaLog& log, uint64_t new_epoch) {
  EntryFile file(parameters_, commands_,
                 fmt::format("before-epoch-{}-indexes-{}-{}.jsonl", new_epoch,
                             log.get_commit_point() + 1, log.get_last_index()));
  for (LogIndex index = log.get_commit_point() + 1; index <= log.get_last_index(); ++index) {
    const KeyedBatch& entry = log.get_keyed_batch(index);
    if (get_epoch(entry.key.view) >= new_epoch) break;
    CIDREL_RETURN_IF_ERROR(file.append_writes(index, entry.batch->payload));
  }
  CIDREL_RETURN_IF_ERROR(file.finish_file());
  const std::shared_ptr<const LogFragments> fragments = parameters_.get_fragments();
  return fragments ? save_fragments(*fragments, log.get_last_index(), new_epoch) : Status();
}

// The replay has ended at `last_index`.
Status AbandonedWriteSaver::save_fragments(const LogFragments& fragments, LogIndex last_index,
                                           uint64_t new_epoch) {
  const LogIndex first_index = std::max(last_index, fragments.base.index) + 1;
  EntryFile file(parameters_, commands_,
                 fmt::format("before-epoch-{}-damaged-indexes-{}-{}.jsonl", new_epoch, first_index,
                             fragments.get_last_index() + fragments.unsynced_keys.size()));
  std::vector<OrderKey> keys = fragments.keys;
  keys.insert(keys.end(), fragments.unsynced_keys.begin(), fragments.unsynced_keys.end());
  std::map<BatchId, SharedBytes> payloads = fragments.payloads;
  bool has_lost_key = false;
  LogIndex index = fragments.base.index;
  for (const OrderKey& key : keys) {
    const auto payload =
        key == OrderKey() ? decltype(payloads)::node_type() : payloads.extract(key.batch_id);
    if (++index < first_index || get_epoch(key.view) >= new_epoch) continue;
    has_lost_key |= key == OrderKey();
    CIDREL_RETURN_IF_ERROR(payload ? file.append_writes(index, payload.mapped())
                                   : file.append_omission("indexes", index.value, index.value));
  }
  if (has_lost_key) {
    for (const SharedBytes& payload : payloads | std::views::values)
      CIDREL_RETURN_IF_ERROR(file.append_writes(LogIndex(), payload));
  }
  return file.finish_file();
}

Status AbandonedWriteSaver::save_gap_suffix(const GapSuffix& suffix) {
  const GapAnchor& anchor = *suffix.get_abandoned_anchor();
  LogIndex index = anchor.index;
  EntryFile file(parameters_, commands_,
                 fmt::format("view-{}-indexes-{}-{}.jsonl", anchor.view.value, index + 1,
                             index + suffix.get_entries().size()));
  for (const KeyedBatch& entry : suffix.get_entries())
    CIDREL_RETURN_IF_ERROR(file.append_writes(++index, entry.batch->payload));
  return file.finish_file();
}

bool AbandonedWriteSaver::save_committed_writes(const Replica::AbandonedState& state) {
  const ReplicaLog& log = state.log;
  const std::tuple progress(state.commit_view, log.get_commit_point(), state.final_index);
  if (saved_state_ == progress) {
    saved_state_.reset();
    return true;
  }
  UnexecutedEntries entries{state.final_index, std::max(state.final_index, log.get_base_index())};
  const bool awaits_flush =
      entries.base_index > std::max(state.final_index, parameters_.stored_log.get_durable_index());
  if (!state.source || state.time < next_attempt_time_ || awaits_flush) return false;
  next_attempt_time_ = kNever;
  for (LogIndex index = entries.base_index + 1; index <= log.get_commit_point(); ++index)
    entries.later_payloads.push_back(log.get_keyed_batch(index).batch->payload);
  if (!runner_)
    runner_ = parameters_.runner_factory.create_runner("abandoned", TaskPriority::kCatchUp);
  const auto status = std::make_shared<Status>();
  runner_->submit(
      [this, status, entries = std::move(entries), source = *state.source,
       epoch = get_epoch(state.commit_view), log_id = parameters_.get_checkpoint_log_id()] {
        *status = copy_history(source, epoch, log_id);
        if (*status) *status = copy_orphans(source, epoch);
        if (*status) *status = copy_unexecuted_entries(entries, epoch);
      },
      [this, status, progress, time = state.time] {
        next_attempt_time_ = time + (*status ? 0ms : kRetryInterval);
        if (*status) saved_state_ = progress;
        if (!*status && is_resource_exhaustion(status->get_error())) parameters_.handle_full_disk();
        const std::string error = *status ? "" : status->get_error().message;
        if (std::exchange(last_error_, error) != error && !error.empty())
          log_event(LogLevel::kWarning, "abandoned_writes_not_saved", "{}", error);
      });
  return false;
}

Status AbandonedWriteSaver::copy_history(ReplicaIndex source, uint64_t epoch, uint64_t log_id) {
  History& history = parameters_.history;
  CIDREL_ASSIGN_OR_RETURN(const HistoryPage tail, history.read({.from = {1}, .max_count = 0}));
  PositionRange range{{1}, tail.last_position};
  if (range.get_count() == 0) return {};
  CIDREL_ASSIGN_OR_RETURN(const auto outline, fetch_log_outline(parameters_.peers, source));
  std::optional<Position> branch_position;
  if (outline)
    branch_position = find_branch_position(*outline, history.get_branches(range), range, epoch);
  range.first = branch_position.value_or(range.first);
  LineFile file(parameters_.file_system, parameters_.data_directory,
                fmt::format("epoch-{}-positions-{}-{}.jsonl", epoch, range.first, range.last));
  // Without the branch position, nearly all trimmed entries are in the new log too.
  std::optional<HistoryArchive> archive;
  std::optional<ArchiveReader> archive_reader;
  if (parameters_.archive_store && branch_position) {
    archive_reader.emplace(archive.emplace(parameters_.archive_store, parameters_.cluster_id),
                           [log_id] { return std::optional(LogIdentity{log_id}); });
  }
  for (Position position = range.first; position <= range.last;) {
    if (!runner_->pause_for({})) return make_error("the replica is stopping");
    Result<HistoryPage> page = history.read({.from = position, .is_archive_allowed = false});
    if (!page && !indicates_absent_entry(page.get_error())) return page.get_error();
    const Position next_local_position =
        std::max(position + 1, page ? page->oldest_position : Position());
    if ((!page || page->entry_count == 0) && archive_reader) {
      page = archive_reader->read({.from = position}, range.last);
      if (!page && !indicates_unreadable_entry(page.get_error())) archive_reader.reset();
    }
    // Neither a lost entry nor an outage of the archive may keep the replica from its new log.
    if (!page || page->entry_count == 0) {
      const Position omission_end = page && page->oldest_position > position
                                        ? std::min(page->oldest_position, next_local_position)
                                        : next_local_position;
      CIDREL_RETURN_IF_ERROR(
          file.append_omission("positions", position.value, omission_end.value - 1));
      position = omission_end;
      continue;
    }
    // Without the branch position, only a comparison shows which writes the new log has kept.
    Result<HistoryPage> kept = HistoryPage();
    if (!branch_position) {
      kept = read_history_from_replica(
          parameters_.peers, source,
          {.from = position, .max_count = page->entry_count, .is_archive_allowed = false});
    }
    if (!kept && !indicates_absent_entry(kept.get_error())) return kept.get_error();
    ByteReader kept_reader(kept ? ByteView(kept->entries) : ByteView());
    const bool has_kept_entries = kept && kept->entry_count > 0;
    ByteReader reader(page->entries);
    for (HistoryEntry entry; !reader.get_remainder().empty() && reader.read(entry); ++position) {
      if (HistoryEntry kept_entry; has_kept_entries) {
        if (kept_reader.get_remainder().empty()) break;
        if (kept_reader.read(kept_entry) && encode_values(kept_entry) == encode_values(entry))
          continue;
      }
      CIDREL_RETURN_IF_ERROR(file.append_line(format_entry(commands_, position, entry)));
    }
  }
  return file.finish_file();
}

// A start sets the segments after its checkpoint aside, and a damaged write-ahead log does not
// yield their entries again. The preparation of the discard has copied those with references.
Status AbandonedWriteSaver::copy_orphans(ReplicaIndex source, uint64_t epoch) {
  CIDREL_ASSIGN_OR_RETURN(const HistoryPage tail,
                          parameters_.history.read({.from = {1}, .max_count = 0}));
  const PositionRange range{tail.last_position + 1, parameters_.history.get_orphaned_position()};
  if (range.get_count() == 0) return {};
  CIDREL_ASSIGN_OR_RETURN(const auto outline, fetch_log_outline(parameters_.peers, source));
  FileSystem& file_system = parameters_.file_system;
  const std::string directory = join_path(parameters_.data_directory, kHistoryDirectoryName);
  CIDREL_ASSIGN_OR_RETURN(const auto names, file_system.list_directory(directory));
  LineFile file(
      file_system, parameters_.data_directory,
      fmt::format("epoch-{}-orphaned-positions-{}-{}.jsonl", epoch, range.first, range.last));
  Position position = range.first;
  // The names sort by their last position.
  for (const std::string& name : names) {
    if (!name.ends_with(kOrphanSuffix)) continue;
    const auto stored = parse_segment_name(name.substr(0, name.size() - kOrphanSuffix.size()));
    if (!stored || stored->last < position) continue;
    const std::string path = join_path(directory, name);
    CIDREL_ASSIGN_OR_RETURN(auto input,
                            file_system.open_file(path, OpenMode::kRead, Caching::kDirect));
    const Result<SegmentReader> reader = SegmentReader::open(std::move(input), path, *stored);
    if (!reader && is_resource_exhaustion(reader.get_error())) return reader.get_error();
    if (!reader) continue;
    Position first = std::max(position, stored->first);
    if (first > position)
      CIDREL_RETURN_IF_ERROR(file.append_omission("positions", position.value, first.value - 1));
    if (outline)
      first =
          std::max(first, find_branch_position(*outline, reader->get_branches(), *stored, epoch));
    for (const SegmentBlock& block : reader->get_blocks()) {
      if (block.last_position < first) continue;
      if (!runner_->pause_for({})) return make_error("the replica is stopping");
      const auto count = static_cast<uint32_t>(block.last_position - first + 1);
      const Result<HistoryPage> page = reader->read({first, count, kMaxHistoryPageBytes});
      if (!page && is_resource_exhaustion(page.get_error())) return page.get_error();
      ByteReader entries(page ? ByteView(page->entries) : ByteView());
      for (HistoryEntry entry; entries.read(entry); ++first)
        CIDREL_RETURN_IF_ERROR(file.append_line(format_entry(commands_, first, entry)));
      if (first <= block.last_position) {
        CIDREL_RETURN_IF_ERROR(
            file.append_omission("positions", first.value, block.last_position.value));
      }
      first = block.last_position + 1;
    }
    position = stored->last + 1;
  }
  if (position <= range.last)
    CIDREL_RETURN_IF_ERROR(file.append_omission("positions", position.value, range.last.value));
  return file.finish_file();
}

Status AbandonedWriteSaver::copy_unexecuted_entries(const UnexecutedEntries& entries,
                                                    uint64_t epoch) {
  LogIndex index = entries.final_index + 1;
  EntryFile file(parameters_, commands_,
                 fmt::format("epoch-{}-indexes-{}-{}.jsonl", epoch, index,
                             entries.base_index + entries.later_payloads.size()));
  const StoredLog& log = parameters_.stored_log;
  while (index <= entries.base_index) {
    if (!runner_->pause_for({})) return make_error("the replica is stopping");
    const Result<LogPage> page = log.read_page(index, entries.base_index, kLogPageBytes);
    if (!page && !indicates_absent_entry(page.get_error())) return page.get_error();
    const auto stored_entries = page ? page->decode_entries() : std::nullopt;
    if (!stored_entries) {
      const bool is_missing = !page && page.get_error().error_number == ENOENT;
      const LogIndex end =
          is_missing ? skip_missing_entries(log, index, entries.base_index) : index + 1;
      CIDREL_RETURN_IF_ERROR(file.append_omission("indexes", index.value, end.value - 1));
      index = end;
      continue;
    }
    for (const LogPageEntry& entry : *stored_entries) {
      CIDREL_RETURN_IF_ERROR(
          file.append_writes(entry.point.index, std::make_shared<const Bytes>(entry.payload)));
    }
    index = page->range.last.index + 1;
  }
  for (const SharedBytes& payload : entries.later_payloads) {
    CIDREL_RETURN_IF_ERROR(file.append_writes(index, payload));
    ++index;
  }
  return file.finish_file();
}

}  // namespace cidrel
