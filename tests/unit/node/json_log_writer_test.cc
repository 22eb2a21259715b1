#include "node/json_log_writer.h"

#include <gmock/gmock.h>
#include <poll.h>

#include <nlohmann/json.hpp>

#include "clock/software_clock.h"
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

TEST_F(JsonLogWriterTest, FloodOfOneUserDoesNotHideTheLoginOfAnother) {
  const AuditSink sink = writer_->get_audit_sink();
  constexpr int kEventCount = 30'000;
  for (int index = 0; index < kEventCount; ++index)
    sink({"audit_login", "ok", "till", fmt::format("10.0.0.1:{}", index), "AUTH"});
  for (int index = 0; index < 3; ++index) sink({"audit_login", "ok", "root", "10.0.0.2:9", "AUTH"});

  std::map<std::pair<std::string, std::string>, int> counts;  // By user and host.
  for (int total_count = 0; total_count < kEventCount + 3;) {
    const nlohmann::json event = read_event();
    const std::string message = event["message"];
    const int count =
        event["event"] == "audit_login" ? 1 : std::stoi(message.substr(strlen("dropped ")));
    const std::string address = event.value("address", "");
    counts[{event.value("user", ""), address.substr(0, address.find(':'))}] += count;
    total_count += count;
  }
  EXPECT_THAT(counts,
              testing::ElementsAre(testing::Pair(testing::Pair("root", "10.0.0.2"), 3),
                                   testing::Pair(testing::Pair("till", "10.0.0.1"), kEventCount)));
}

TEST_F(JsonLogWriterTest, AwaitedAuditEventIsWrittenOrHasTimedOut) {
  const MonotonicTime start_time = read_monotonic_time();
  writer_->get_audit_sink()({.name = "audit_admin_call", .outcome = "ok", .is_awaited = true});
  pollfd readiness{read_end_.get(), POLLIN, 0};
  EXPECT_TRUE(poll(&readiness, 1, 0) == 1 || read_monotonic_time() - start_time >= 100ms);
  EXPECT_EQ(read_event()["event"], "audit_admin_call");
}

}  // namespace
}  // namespace cidrel
