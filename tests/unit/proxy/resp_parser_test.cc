#include "proxy/resp_parser.h"

#include <gmock/gmock.h>
#include <rapidcheck.h>

#include "proxy/resp_writer.h"
#include "state/client_words.h"
#include "unit/proxy/proxy_fixture.h"

namespace cidrel {
namespace {

Result<size_t> parse_once(ByteView input) {
  std::vector<ByteView> arguments;
  return RespParser().parse_command(input, arguments);
}

TEST(RespParserTest, AnyFragmentationYieldsTheEncodedCommands) {
  EXPECT_TRUE(rc::check([](const std::vector<std::vector<Bytes>>& commands) {
    Bytes stream;
    for (const auto& words : commands) stream += encode_resp_command(words);
    RespParser parser;
    std::vector<std::vector<Bytes>> parsed_commands;
    std::vector<ByteView> arguments;
    Bytes buffer;
    for (size_t offset = 0; offset < stream.size();) {
      const size_t fragment_size = *rc::gen::inRange<size_t>(1, 300);
      buffer.append(stream, offset, fragment_size).shrink_to_fit();  // Moves the buffered bytes.
      offset += fragment_size;
      while (const size_t size = *parser.parse_command(buffer, arguments)) {
        parsed_commands.emplace_back(arguments.begin(), arguments.end());
        buffer.erase(0, size);
      }
    }
    RC_ASSERT(parsed_commands == commands);
  }));
}

TEST(RespParserTest, InlineInputIsOnlyAHealthCheckOrAnEmptyLine) {
  for (const ByteView line :
       {"PING\r\n", "ping\n", "\r\n", "\n", "INFO replication\r\n", "info\n",
        "AUTH user password\r\n", "QUIT\r\n", "PING \r\n", "PING probe\r\n", "QUIT \r\n"}) {
    for (size_t size = 0; size < line.size(); ++size) {
      EXPECT_EQ(*parse_once(line.substr(0, size)), 0u);
    }
    EXPECT_EQ(*parse_once(Bytes(line) + "*"), line.size());
  }
  for (const ByteView input :
       {"G", "PIN\r", "PIN\n", "PINGS", "PINGS x\r\n", "PING\r\r", "\rx", "INF \n", "INFOS",
        " AUTH x\n", "AUTH \"a b\"\n", "POST / HTTP/1.1\r\n", "LOG.APPEND id x\r\n"}) {
    EXPECT_FALSE(parse_once(input)) << input;
  }
  EXPECT_EQ(*parse_once("AUTH " + Bytes(506, 'x') + "\n"), 512U);
  EXPECT_FALSE(parse_once("AUTH " + Bytes(507, 'x')));
  std::vector<ByteView> arguments;
  ASSERT_TRUE(RespParser().parse_command("AUTH  user password \r\n", arguments));
  EXPECT_THAT(arguments, testing::ElementsAre("AUTH", "user", "password"));
}

TEST(RespParserTest, RefusedInlineCommandIsQuotedWithoutItsArguments) {
  for (const ByteView input : {"AUTH\tsesame\n", " AUTH sesame\n", "HELLO 3 AUTH a sesame\n"}) {
    const std::string message = parse_once(input).get_error().message;
    EXPECT_THAT(message, testing::AnyOf(testing::EndsWith("AUTH'"), testing::EndsWith("'HELLO'")));
  }
}

TEST(RespParserTest, SizeLimitAppliesAsSoonAsItIsAnnounced) {
  const size_t largest_size = kMaxCommandFrameBytes - ByteView("*1\r\n$1048560\r\n\r\n").size();
  EXPECT_EQ(*parse_once(encode_resp_command({Bytes(largest_size, 'x')})), kMaxCommandFrameBytes);
  EXPECT_FALSE(parse_once(fmt::format("*1\r\n${}\r\n", largest_size + 1)));
  EXPECT_FALSE(parse_once("*200000\r\n"));
  EXPECT_FALSE(parse_once("*999999999999999999\r\n"));
  EXPECT_FALSE(parse_once("*1\r\n$18446744073709551617\r\n"));
  EXPECT_FALSE(parse_once("*2\r\n$600000\r\n" + Bytes(600'000, 'x') + "\r\n$600000\r\n"));
}

TEST(RespWriterTest, ClientTextCannotBreakAnErrorLine) {
  EXPECT_TRUE(rc::check([](const Bytes& text) {
    Bytes reply;
    RespWriter(reply, RespVersion::kResp2).write_error("ERR", quote_client_text(text));
    RC_ASSERT(reply.size() < 400u && reply.ends_with("\r\n"));
    RC_ASSERT(std::all_of(reply.begin(), reply.end() - 2,
                          [](char character) { return character >= ' ' && character <= '~'; }));
  }));
}

}  // namespace
}  // namespace cidrel
