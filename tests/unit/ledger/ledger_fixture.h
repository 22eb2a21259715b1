#pragma once

#include <gmock/gmock.h>

#include "unit/state/ledger_executor.h"

namespace cidrel::testing_support {

class LedgerTest : public testing::Test, public LedgerExecutor {
 protected:
  // Each step is a command and its expected reply. MAX stands for 2^63-1.
  void run_script(const std::vector<std::pair<std::string, std::string>>& steps) {
    const auto expand = [](std::string text) {
      for (size_t offset = 0; (offset = text.find("MAX")) != std::string::npos;) {
        text.replace(offset, 3, "9223372036854775807");
      }
      return text;
    };
    for (const auto& [line, expected] : steps) {
      EXPECT_EQ(execute_line(expand(line)), expand(expected)) << line;
    }
  }
  std::string get_error(const Lines& words) {
    const Result<Bytes> canonical = encode_words(commands, words);
    return canonical ? "accepted" : canonical.get_error().message;
  }
};

}  // namespace cidrel::testing_support
