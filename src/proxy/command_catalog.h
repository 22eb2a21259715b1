#pragma once

#include <span>
#include <string>
#include <vector>

#include "proxy/resp_writer.h"
#include "state/command_table.h"

namespace cidrel {

// The commands that a proxy handles without the state machine.
enum class LocalCommand : uint8_t {
  kLogRead,
  kPing,
  kEcho,
  kHello,
  kAuth,
  kQuit,
  kSelect,
  kClient,
  kInfo,
  kSlowLog,
  kMulti,
  kExec,
  kDiscard,
  kCommand,
};

struct ArgumentDescription {
  std::string_view name;
  std::string_view type = "string";  // As in Redis: string, integer or pure-token.
  bool is_optional = false;
  std::string_view keyword = {};
  bool is_multiple = false;
};

struct CommandDescription {
  std::string_view name;
  std::string_view summary;
  std::string_view flag;  // "write", "readonly", or "fast" for a connection command.
  std::vector<ArgumentDescription> arguments;

  // Bounds on the number of words after the name.
  size_t count_min_words() const;
  size_t max_word_count = SIZE_MAX;
};

// Describes every command, for lookups and for COMMAND.
class CommandCatalog {
 public:
  explicit CommandCatalog(const CommandTable& commands);

  std::optional<LocalCommand> find_local_command(ByteView name) const;
  const CommandDescription& get_description(LocalCommand command) const {
    return descriptions_[static_cast<size_t>(command)];
  }

  // Answers COMMAND with the `words` after its name. An Error leaves `writer` unused.
  Status write_command_reply(std::span<const ByteView> words, RespWriter& writer) const;

 private:
  // Returns every description for no `names`, and otherwise null for an unknown one.
  std::vector<const CommandDescription*> select_descriptions(std::span<const ByteView> names) const;

  std::vector<CommandDescription> descriptions_;  // The local commands first.
};

}  // namespace cidrel
