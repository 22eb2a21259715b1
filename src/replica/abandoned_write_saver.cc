#include "replica/abandoned_write_saver.h"

#include <algorithm>
#include <span>
#include <utility>

#include "base/logging.h"
#include "disk/data_layout.h"
#include "disk/file_util.h"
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

struct LogOutline {
  Position last_position;
  LogBranches branches;
  InheritedRanges inherited_ranges;
  CIDREL_FIELDS(last_position, branches, inherited_ranges)
};

// Creates its file with the first line.
class LineFile {
 public:
  LineFile(FileSystem& file_system, const std::string& data_directory, std::string_view name)
      : file_system_(file_system),
        directory_(join_path(data_directory, kAbandonedDirectoryName)),
        path_(join_path(directory_, name)) {}

  Status append_line(const std::string& line) {
    if (!writer_) {
      CIDREL_RETURN_IF_ERROR(file_system_.create_directories(directory_));
      CIDREL_ASSIGN_OR_RETURN(writer_, SequentialFileWriter::create(file_system_, path_));
    }
    ++line_count_;
    return writer_->append(line + '\n');
  }

  Status finish_file() {
    if (!writer_) return {};
    CIDREL_RETURN_IF_ERROR(writer_->finish());
    log_event(LogLevel::kWarning, "writes_abandoned",
              "{} has {} writes of the replaced log, which the new one may lack", path_,
              line_count_);
    return {};
  }

 private:
  FileSystem& file_system_;
  const std::string directory_;
  const std::string path_;
  std::unique_ptr<SequentialFileWriter> writer_;
  uint64_t line_count_ = 0;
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
  LineFile file(parameters_.file_system, parameters_.data_directory,
                fmt::format("before-epoch-{}-indexes-{}-{}.jsonl", new_epoch,
                            log.get_commit_point() + 1, log.get_last_index()));
  const KeyHasher hasher(parameters_.request_id_key);
  BatchPreparer preparer(commands_, hasher);
  PreparedBatch batch;
  for (LogIndex index = log.get_commit_point() + 1; index <= log.get_last_index(); ++index) {
    const KeyedBatch& entry = log.get_keyed_batch(index);
    if (get_epoch(entry.key.view) >= new_epoch) break;
    preparer.prepare_batch(entry.batch->payload, batch);
    for (const PreparedCommand& command : batch.commands) {
      if (!command.parsed.spec->is_write()) continue;
      CIDREL_RETURN_IF_ERROR(file.append_line(
          fmt::format(R"({{"index":{},"command":{}}})", index, format_command(command.parsed))));
    }
  }
  return file.finish_file();
}

bool AbandonedWriteSaver::save_committed_writes(const Replica::AbandonedState& state) {
  if (saved_state_ == std::pair(state.commit_view, state.commit_point)) {
    saved_state_.reset();
    return true;
  }
  if (!state.source || state.time < next_attempt_time_) return false;
  next_attempt_time_ = kNever;
  if (!runner_)
    runner_ = parameters_.runner_factory.create_runner("abandoned", TaskPriority::kCatchUp);
  const auto status = std::make_shared<Status>();
  runner_->submit([this, status,
                   state] { *status = copy_history(*state.source, get_epoch(state.commit_view)); },
                  [this, status, state] {
                    next_attempt_time_ = state.time + (*status ? 0ms : kRetryInterval);
                    if (*status) saved_state_ = {state.commit_view, state.commit_point};
                    const std::string error = *status ? "" : status->get_error().message;
                    if (std::exchange(last_error_, error) != error && !error.empty())
                      log_event(LogLevel::kWarning, "abandoned_writes_not_saved", "{}", error);
                  });
  return false;
}

// Returns the first position of `range` that the log of `source` may lack.
Result<Position> AbandonedWriteSaver::find_branch_position(ReplicaIndex source, PositionRange range,
                                                           uint64_t epoch) {
  const Result<Bytes> answer = parameters_.peers.call(source, kBranchesMethod, {});
  if (!answer) {
    // Release 0.4.0 serves its history, but lacks the method. Then every write is saved.
    if (answer.get_error().message.find("has no method") == std::string::npos)
      return answer.get_error();
    return range.first;
  }
  const std::optional<LogOutline> outline = decode_value<LogOutline>(*answer);
  if (!outline) return make_error("the answer to {} is malformed", kBranchesMethod);
  const PositionRange common{{1}, std::min(range.last, outline->last_position)};
  Position position = parameters_.history.get_branches(common)
                          .find_conflict(outline->branches, common)
                          .value_or(common.last + 1);
  for (const InheritedRange& inherited : outline->inherited_ranges) {
    if (inherited.commit_epoch > epoch) position = std::min(position, inherited.positions.first);
  }
  return position;
}

Status AbandonedWriteSaver::copy_history(ReplicaIndex source, uint64_t epoch) {
  History& history = parameters_.history;
  CIDREL_ASSIGN_OR_RETURN(const HistoryPage end, history.read({.from = {1}, .max_count = 0}));
  PositionRange range{{1}, end.last_position};
  if (range.get_count() == 0) return {};
  CIDREL_ASSIGN_OR_RETURN(range.first, find_branch_position(source, range, epoch));
  LineFile file(parameters_.file_system, parameters_.data_directory,
                fmt::format("epoch-{}-positions-{}-{}.jsonl", epoch, range.first, range.last));
  for (Position position = range.first; position <= range.last;) {
    if (!runner_->pause_for({})) return make_error("the replica is stopping");
    const Result<HistoryPage> page = history.read({.from = position, .is_archive_allowed = false});
    if (!page && !indicates_absent_entry(page.get_error())) return page.get_error();
    // A missing or damaged entry must not keep the replica from its new log.
    if (!page || page->entry_count == 0) {
      position = std::max(position + 1, page ? page->oldest_position : Position());
      continue;
    }
    ByteReader reader(page->entries);
    for (HistoryEntry entry; !reader.get_remainder().empty() && reader.read(entry); ++position)
      CIDREL_RETURN_IF_ERROR(file.append_line(format_entry(commands_, position, entry)));
  }
  return file.finish_file();
}

}  // namespace cidrel
