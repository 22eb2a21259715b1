#include "backup/log_alignment.h"

#include <algorithm>
#include <map>

#include "history/history_tools.h"

namespace cidrel {
namespace {

// A write of the log. Only the copies of one batch have an equal command and wall time.
struct WriteMatch {
  Position position;  // 0 unless the history has the write.
};
using WriteKey = std::pair<uint64_t, uint64_t>;
using WriteMatches = std::map<WriteKey, WriteMatch>;

WriteKey compute_write_key(int64_t wall_time_us, ByteView command) {
  const Hash128 hash = compute_hash128(encode_values(wall_time_us, command));
  return {hash.low, hash.high};
}

// The commands of a stream segment, or consecutive ones of a batch that are in no segment.
struct CommandGroup {
  size_t entry_offset = 0;
  Position known_position;
  std::optional<StreamSegment> segment;
  std::vector<const WriteMatch*> writes;

  bool has_write_from(Position position) const {
    return std::ranges::any_of(
        writes, [position](const WriteMatch* write) { return write->position >= position; });
  }
};

std::vector<CommandGroup> list_command_groups(std::span<const WalEntry> entries,
                                              BatchPreparer& preparer, WriteMatches& matches) {
  std::vector<CommandGroup> groups;
  PreparedBatch batch;
  for (size_t offset = 0; offset < entries.size(); ++offset) {
    preparer.prepare_batch(entries[offset].payload, batch);
    for (const PreparedMember& member : batch.members) {
      size_t index = member.first_command;
      const auto add_group = [&](size_t end_index, std::optional<StreamSegment> segment) {
        if (index == end_index) return;
        groups.push_back({offset, member.header.known_position, segment, {}});
        for (; index < end_index; ++index) {
          const PreparedCommand& command = batch.commands[index];
          if (!command.parsed.spec->is_write()) continue;
          const WriteMatch& match =
              matches[compute_write_key(member.header.wall_time_us, command.canonical)];
          groups.back().writes.push_back(&match);
        }
      };
      if (!member.is_well_formed) continue;
      for (const PreparedSegment& prepared :
           std::span(batch.segments).subspan(member.first_segment, member.segment_count)) {
        add_group(prepared.first_command, std::nullopt);
        add_group(index + prepared.segment.command_count, prepared.segment);
      }
      add_group(member.first_command + member.command_count, std::nullopt);
    }
  }
  return groups;
}

// Each record admits the first segment of its slot that has a write in the history.
std::vector<StreamRecord> estimate_streams(std::span<const CommandGroup> groups) {
  std::vector<StreamRecord> streams;
  std::vector<bool> is_slot_used(StreamTable::kSlotCount);
  for (const CommandGroup& group : groups) {
    if (!group.segment || !group.has_write_from(Position{1})) continue;
    const StreamSegment& segment = *group.segment;
    const size_t slot_index = segment.stream_id % StreamTable::kSlotCount;
    if (is_slot_used[slot_index]) continue;
    is_slot_used[slot_index] = true;
    streams.push_back({.stream_id = segment.stream_id,
                       .generation = segment.generation,
                       .next_sequence = segment.first_sequence,
                       .end_position = {1}});
  }
  return streams;
}

}  // namespace

Result<std::optional<LogAlignment>> align_log(std::span<const WalEntry> entries,
                                              const HistorySource& history, Position last_position,
                                              BatchPreparer& preparer) {
  WriteMatches matches;
  std::vector<CommandGroup> groups = list_command_groups(entries, preparer, matches);
  if (groups.empty()) return std::nullopt;
  const Position known_position =
      std::ranges::min_element(groups, {}, &CommandGroup::known_position)->known_position;
  CIDREL_RETURN_IF_ERROR(visit_history(history, {known_position + 1, last_position},
                                       [&](Position position, const HistoryEntry& entry) {
                                         const auto match = matches.find(
                                             compute_write_key(entry.wall_time_us, entry.command));
                                         if (match != matches.end())
                                           match->second.position = position;
                                         return Status();
                                       }));

  // The start is the earliest write from which the log has the whole history. An earlier match is a
  // copy of a trimmed batch.
  std::map<Position, size_t> entry_offsets;
  for (const CommandGroup& group : groups) {
    for (const WriteMatch* write : group.writes)
      entry_offsets.try_emplace(write->position, group.entry_offset);
  }
  Position position = last_position;
  while (position != Position() && entry_offsets.contains(position) &&
         (position == last_position || entry_offsets[position] <= entry_offsets[position + 1])) {
    position = position - 1;
  }
  if (position == last_position) return std::nullopt;
  const size_t first_offset = entry_offsets[position + 1];
  std::erase_if(groups, [&](const auto& group) { return group.entry_offset < first_offset; });
  return LogAlignment{position, estimate_streams(groups), entries.subspan(first_offset)};
}

}  // namespace cidrel
