#include <gmock/gmock.h>

#include <filesystem>

#include "check/history_file.h"
#include "unit/check/history_builder.h"

namespace cidrel::check {
namespace {

using testing::HasSubstr;

TEST(RespReaderTest, ReportsEveryPrefixAsTruncated) {
  const Bytes value = "*4\r\n:-12\r\n$4\r\na\r\nb\r\n*2\r\n_\r\n$-1\r\n-ERR text\r\n";
  EXPECT_EQ(RespReader(value + ":1\r\n").read_value(), value);
  for (size_t size = 0; size < value.size(); ++size) {
    RespReader reader(ByteView(value).substr(0, size));
    reader.read_value();
    EXPECT_EQ(reader.get_state(), RespReader::State::kTruncated) << size;
  }
}

TEST(RespReaderTest, RejectsMalformedValues) {
  for (const ByteView value : {"x", ":1x\r\n", "$1\r\nab\r\n", "$-2\r\n", "*-2\r\n",
                               "*9223372036854775807\r\n", ":99999999999999999999999999"}) {
    RespReader reader(value);
    reader.read_value();
    EXPECT_EQ(reader.get_state(), RespReader::State::kMalformed) << value;
  }
}

class RecordingTest : public testing::Test {
 protected:
  ~RecordingTest() override { std::filesystem::remove(path_); }

  // Starts after position 10, with one answered and one unanswered write.
  void write_history(int second_send_time) {
    auto writer = RecordingWriter::create_history(path_, {.start_position = {10}});
    writer->write_attempt(
        {1, get_time(1), get_time(2), encode_words("LOG.APPEND a x"), encode_reply("11 ok")});
    writer->write_seal(get_time(5));
    writer->write_attempt({1, get_time(second_send_time), {}, encode_words("LOG.APPEND b x"), {}});
    ASSERT_TRUE(writer->flush());
  }
  Result<CheckReport> check_recording(ByteView log) {
    CIDREL_ASSIGN_OR_RETURN(const Recording history, Recording::open_history(path_));
    return history.check_history([&log] { return std::exchange(log, {}); });
  }

  const std::string path_ = fmt::format("{}/history-{}", testing::TempDir(), ::getpid());
  const Bytes log_ =
      encode_entry("LOG.APPEND a x", "11 ok") + encode_entry("LOG.APPEND b x", "12 ok");
};

TEST_F(RecordingTest, ChecksAWrittenHistory) {
  write_history(6);
  EXPECT_EQ(check_recording(log_)->violation_count, 0);
  EXPECT_EQ(check_recording(log_)->log_entry_count, 2);
  EXPECT_THAT(convert_to_status(*check_recording("")).get_error().message, HasSubstr("lost write"));
}

TEST_F(RecordingTest, ReportsTheViolationsBeforeALogError) {
  write_history(6);
  const Bytes entry = encode_entry("LOG.APPEND foreign x", "11 ok");
  int read_count = 0;
  const CheckReport report =
      Recording::open_history(path_)->check_history([&]() -> Result<ByteView> {
        if (++read_count > 1) return make_error("TRIMMED");
        return ByteView(entry);
      });
  EXPECT_THAT(convert_to_status(report).get_error().message,
              testing::AllOf(HasSubstr("TRIMMED"), HasSubstr("2 attempts against 1 log entries"),
                             HasSubstr("foreign")));
}

TEST_F(RecordingTest, UnreadableLogIsAnErrorWithoutALostWrite) {
  write_history(6);
  const CheckReport report =
      Recording::open_history(path_)->check_history([] { return make_error("TRIMMED"); });
  EXPECT_EQ(report.violation_count, 0);
  EXPECT_FALSE(convert_to_status(report));
}

TEST_F(RecordingTest, RejectsAnAttemptBeforeItsSeal) {
  write_history(4);
  EXPECT_THAT(convert_to_status(*check_recording(log_)).get_error().message,
              HasSubstr("before the seal at 5 ns"));
}

TEST_F(RecordingTest, RejectsATruncatedFile) {
  write_history(6);
  std::filesystem::resize_file(path_, std::filesystem::file_size(path_) - 1);
  EXPECT_THAT(convert_to_status(*check_recording(log_)).get_error().message,
              HasSubstr("malformed attempt at byte"));
}

TEST_F(RecordingTest, RejectsAnotherFormatOrVersion) {
  std::ofstream(path_) << "*6\r\n$14\r\ncidrel-history\r\n:2\r\n";
  EXPECT_THAT(check_recording(log_).get_error().message, HasSubstr("version 2; expected 1"));
  EXPECT_THAT(Recording::open_log(path_).get_error().message, HasSubstr("not a cidrel-log file"));
}

}  // namespace
}  // namespace cidrel::check
