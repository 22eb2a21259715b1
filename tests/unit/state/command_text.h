#pragma once

#include <fmt/format.h>

#include <sstream>
#include <string>
#include <vector>

#include "state/batch.h"
#include "state/command_table.h"
#include "state/command_words.h"

// Commands and replies as space-separated words, for tests.

namespace cidrel::testing_support {

using Lines = std::vector<std::string>;

inline Result<Bytes> encode_words(const CommandTable& commands, const Lines& words) {
  const CommandSpec* spec = commands.find_command(words.at(0));
  if (spec == nullptr) return make_error("unknown command");
  Bytes canonical;
  const std::vector<ByteView> arguments(words.begin() + 1, words.end());
  CIDREL_RETURN_IF_ERROR(commands.encode_command(*spec, arguments, canonical));
  return canonical;
}

inline Result<Bytes> encode_line(const CommandTable& commands, const std::string& line) {
  Lines words;
  std::istringstream input(line);
  for (std::string word; input >> word;) words.push_back(word);
  return encode_words(commands, words);
}

inline SharedBytes build_payload(const CommandTable& commands, const Lines& lines,
                                 const BatchHeader& header = {}, bool is_last_deferrable = false,
                                 const BatchAttributes& attributes = {}) {
  BatchBuilder builder(attributes);
  ParsedCommand command;
  for (const std::string& line : lines) {
    const Bytes canonical = *encode_line(commands, line);
    commands.decode_command(canonical, command);
    builder.add_command(*command.spec, canonical);
  }
  if (is_last_deferrable) builder.mark_deferrable();
  return std::make_shared<const Bytes>(builder.finish(header));
}

// An error is reduced to its code.
inline std::string format_reply(const CommandTable& commands, ByteView encoded) {
  if (decode_deferral(encoded) == Deferral::kSkipped) return "skipped";
  if (const auto deferral = decode_deferral(encoded))
    return deferral == Deferral::kReading ? "reading" : "new";
  DecodedReply reply;
  if (!decode_reply(encoded, commands.get_status_names(), reply)) return "undecodable";
  if (reply.shape == ReplyShape::kNull) return "null";
  if (reply.shape == ReplyShape::kLost) return "TIMEOUT";
  if (reply.shape == ReplyShape::kError) {
    return std::string(reply.error.substr(0, reply.error.find(' ')));
  }
  std::string text = fmt::format("{}", reply.position);
  for (const ReplyElement& element : reply.get_elements()) {
    text += element.type == ReplyElement::Type::kInteger ? fmt::format(" {}", element.integer)
            : element.type == ReplyElement::Type::kBytes ? fmt::format(" {}", element.bytes)
            : element.type == ReplyElement::Type::kArray ? fmt::format(" *{}", element.integer)
                                                         : " null";
  }
  return text;
}

// A batch that was not executed yields the one line "void" or "malformed".
inline Lines format_results(const CommandTable& commands, ByteView results) {
  std::vector<ByteView> replies;
  const BatchOutcome outcome = decode_batch_results(results, replies).value();
  if (outcome != BatchOutcome::kExecuted) {
    return {outcome == BatchOutcome::kVoid ? "void" : "malformed"};
  }
  Lines lines;
  for (const ByteView reply : replies) lines.push_back(format_reply(commands, reply));
  return lines;
}

}  // namespace cidrel::testing_support
