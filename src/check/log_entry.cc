#include "check/log_entry.h"

namespace cidrel::check {

std::optional<LogEntry> read_log_entry(RespReader& reader) {
  const int64_t element_count = reader.read_array_header();
  const int64_t position = reader.read_integer();
  const LogEntry entry{{static_cast<uint64_t>(position)}, reader.read_value(), reader.read_value()};
  if (element_count == 4) reader.read_integer();  // The time that WITHTIME adds.
  if (!reader.is_ok() || position < 1 || element_count < 3 || element_count > 4)
    return std::nullopt;
  return entry;
}

std::optional<ParsedEntry> EntryParser::parse_entry(RespReader& reader) {
  const std::optional<LogEntry> entry = read_log_entry(reader);
  if (!entry) return std::nullopt;
  ParsedEntry parsed{*entry, parse_command(entry->command)};
  const Command& command = parsed.parsed_command;
  parsed.is_valid_write = command.is_valid && is_write(command.kind);
  if (!parsed.is_valid_write) return parsed;
  canonical_command_.clear();
  append_canonical_command(canonical_command_, command);
  parsed.is_canonical = canonical_command_ == entry->command;
  parsed.id = compute_hash128(command.key);
  parsed.fingerprint = compute_fingerprint(command);
  parsed.reply_checksum = compute_reply_checksum(entry->reply);
  return parsed;
}

}  // namespace cidrel::check
