#include "node/json_log_writer.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "os/descriptor.h"

namespace cidrel {
namespace {

class JsonLogWriterTest : public testing::Test {
 protected:
  JsonLogWriterTest() {
    std::array<int, 2> descriptors{};
    EXPECT_EQ(pipe(descriptors.data()), 0);
    read_end_ = Descriptor(descriptors[0]);
    write_end_ = Descriptor(descriptors[1]);
    writer_.emplace(write_end_.get(), "replica-0");
  }

  nlohmann::json read_event() {
    std::string line;
    for (char byte = 0; read(read_end_.get(), &byte, 1) == 1 && byte != '\n';) line += byte;
    return nlohmann::json::parse(line);
  }

  Descriptor read_end_;
  Descriptor write_end_;
  std::optional<JsonLogWriter> writer_;
};

TEST_F(JsonLogWriterTest, KeepsAnyMessageOnOneLine) {
  writer_->get_sink()(LogLevel::kWarning, "example", "quote \" newline \n invalid \xff");
  const nlohmann::json event = read_event();
  EXPECT_EQ(event["level"], "warning");
  EXPECT_EQ(event["node"], "replica-0");
  EXPECT_EQ(event["event"], "example");
  EXPECT_EQ(event["message"], "quote \" newline \n invalid \uFFFD");
  EXPECT_THAT(event["time"].get<std::string>(), testing::MatchesRegex("[-0-9]{10}T[:.0-9]{15}Z"));
}

TEST_F(JsonLogWriterTest, DropsAndCountsEventsInsteadOfBlocking) {
  constexpr int kEventCount = 20'000;
  const LogSink sink = writer_->get_sink();
  for (int index = 0; index < kEventCount; ++index) sink(LogLevel::kInfo, "example", "");

  int written_count = 0;
  int dropped_count = 0;
  while (written_count + dropped_count < kEventCount) {
    const nlohmann::json event = read_event();
    if (event["event"] == "example") {
      ++written_count;
    } else {
      dropped_count += std::stoi(event["message"].get<std::string>().substr(strlen("dropped ")));
    }
  }
  EXPECT_GT(dropped_count, 0);
  EXPECT_EQ(written_count + dropped_count, kEventCount);
}

TEST_F(JsonLogWriterTest, FloodOfAuditEventsIsCountedAndHidesNoOtherKind) {
  constexpr int kEventCount = 30'000;
  const AuditSink sink = writer_->get_audit_sink();
  for (int index = 0; index < kEventCount; ++index) sink({"audit_login", "WRONGPASS", "", "", ""});
  sink({"audit_login", "ok", "alice", "", ""});

  int dropped_count = 0;
  std::map<std::string, int> counts;  // By user.
  while (counts[""] + counts["alice"] + dropped_count <= kEventCount) {
    const nlohmann::json event = read_event();
    if (event["event"] == "audit_login") {
      ++counts[event["user"].get<std::string>()];
    } else {
      dropped_count += std::stoi(event["message"].get<std::string>().substr(strlen("dropped ")));
    }
  }
  EXPECT_GT(dropped_count, 0);
  EXPECT_EQ(counts["alice"], 1);
}

}  // namespace
}  // namespace cidrel
