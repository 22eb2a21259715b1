#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <span>

#include "state/command.h"

namespace cidrel {

// The words of a command as LOG.READ shows them: the name, the request ID, then the arguments.
// Not copyable, because the words of integers point into the object.
class CommandWords {
 public:
  explicit CommandWords(const ParsedCommand& command);
  CommandWords(const CommandWords&) = delete;
  CommandWords& operator=(const CommandWords&) = delete;

  std::span<const ByteView> get_words() const { return words_; }

 private:
  void add_words(const ParsedCommand& command);

  absl::InlinedVector<ByteView, 2 + 2 * kMaxArguments> words_;
  absl::InlinedVector<std::array<char, 20>, kMaxArguments> digits_;  // Never reallocated.
};

}  // namespace cidrel
