#include <gmock/gmock.h>

#include "ledger/ledger.h"
#include "unit/state/command_text.h"

namespace cidrel::testing_support {
namespace {

using testing::HasSubstr;

class FormatTest : public testing::Test {
 protected:
  std::string canonicalize_line(const std::string& line) {
    const Result<Bytes> canonical = encode_line(commands, line);
    if (!canonical) return canonical.get_error().message;
    ParsedCommand command;
    EXPECT_TRUE(commands.decode_command(*canonical, command));
    return fmt::format("{}", fmt::join(CommandWords(command).get_words(), " "));
  }

  Ledger ledger;
  CommandTable commands{ledger};
};

TEST_F(FormatTest, CanonicalFormIgnoresCaseZerosAndOptionOrder) {
  EXPECT_EQ(canonicalize_line("ledger.capture Id Hold 007 memo Note to Shop"),
            "LEDGER.CAPTURE Id Hold 7 TO Shop MEMO Note");
  EXPECT_EQ(*encode_line(commands, "ledger.debit r a 007"),
            *encode_line(commands, "LEDGER.DEBIT r a 7"));
}

TEST_F(FormatTest, EmptyMemoDiffersFromNone) {
  EXPECT_NE(*encode_words(commands, {"LEDGER.DEBIT", "r", "a", "7", "MEMO", ""}),
            *encode_line(commands, "LEDGER.DEBIT r a 7"));
}

TEST_F(FormatTest, ErrorsShowTheUsageAndEscapeTheClientsBytes) {
  EXPECT_THAT(canonicalize_line("LEDGER.DEBIT r a 7 MEMO"),
              HasSubstr("expected LEDGER.DEBIT request_id account amount [FORCE] [MEMO memo]"));
  EXPECT_THAT(canonicalize_line("LEDGER.CAPTURE r h 7 TO a TO b"),
              HasSubstr("repeated option 'TO'"));
  EXPECT_THAT(canonicalize_line("LOG.TAIL extra"), HasSubstr("wrong number of arguments"));
  EXPECT_THAT(encode_words(commands, {"LEDGER.DEBIT", "r", "a", "1\r\n"}).get_error().message,
              HasSubstr("'1\\x0d\\x0a'"));
}

TEST_F(FormatTest, TruncatedOrExtendedCommandIsInvalid) {
  const Bytes canonical = *encode_line(commands, "LEDGER.CAPTURE r h 700 TO b MEMO note");
  ParsedCommand command;
  for (size_t size = 0; size < canonical.size(); ++size) {
    EXPECT_FALSE(commands.decode_command(ByteView(canonical).substr(0, size), command)) << size;
  }
  EXPECT_FALSE(commands.decode_command(canonical + '\0', command));
}

TEST_F(FormatTest, ReplyElementsRoundTrip) {
  AppendBuffer buffer;
  ReplyWriter writer(buffer);
  writer.begin_array({300});
  writer.add_status(kStatusCancelled);
  writer.add_integer(INT64_MIN);
  writer.add_integer(INT64_MAX);
  writer.add_null();
  writer.add_bytes("text");
  Bytes encoded(buffer.get_view());
  EXPECT_EQ(format_reply(commands, encoded),
            "300 cancelled -9223372036854775808 9223372036854775807 null text");
  encoded.pop_back();
  EXPECT_EQ(format_reply(commands, encoded), "undecodable");
}

TEST_F(FormatTest, BuilderBoundsThePayloadAndTheResults) {
  const CommandSpec& spec = *commands.find_command("REQUEST.GET");
  const Bytes canonical = *encode_line(commands, "REQUEST.GET r");
  BatchBuilder builder;
  EXPECT_FALSE(builder.has_capacity_for(spec, 100, 100, 1000));
  while (builder.has_capacity_for(spec, canonical.size(), 1000, 1000)) {
    builder.add_command(spec, canonical);
  }
  EXPECT_EQ(builder.get_command_count(), 999 / get_max_result_bytes(spec));
  EXPECT_EQ(encode_values(BatchHeader()).size(), kBatchHeaderBytes);
}

}  // namespace
}  // namespace cidrel::testing_support
