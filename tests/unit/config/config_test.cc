#include "config/config.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <regex>

#include "config/address.h"

namespace cidrel {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

constexpr std::string_view kSample = R"(cluster_id = "test"
durability = "memory"
[protocol]
leader_timeout_ms = 40
[[replicas]]
name = "replica-0"
zone = "a"
address = "[::1]:7500"
data_dir = "data/0"
[[proxies]]
name = "proxy-0"
zone = "b"
address = "localhost:7501"
client_address = "0.0.0.0:7400"
[[users]]
name = "billing"
password_hash = "hash"
role = "write"
)";
constexpr const char* kPath = "/etc/cidrel/cluster.toml";

std::string edit_sample(std::string_view original, std::string_view replacement) {
  std::string text(kSample);
  return text.replace(text.find(original), original.size(), replacement);
}

TEST(ConfigTest, ReadsValuesAndResolvesPathsAgainstTheFile) {
  const Config config = *parse_config(kSample, kPath);
  EXPECT_EQ(config.durability, Durability::kMemory);
  EXPECT_EQ(config.protocol.leader_timeout, 40ms);
  EXPECT_EQ(config.replicas.at(0).data_directory, "/etc/cidrel/data/0");
  EXPECT_EQ(config.key_ring_file, "/etc/cidrel/secrets/cluster.keys");
  EXPECT_EQ(config.find_proxy("proxy-0")->client_address, "0.0.0.0:7400");
  EXPECT_EQ(config.users.at(0).role, UserRole::kWrite);
  EXPECT_THAT(config.find_replica_index("proxy-0").get_error().message,
              HasSubstr("no replica named 'proxy-0'; it has: replica-0"));
}

TEST(ConfigTest, ArchiveDirectoryIsNoUrlAndIsNotExpanded) {
  const auto parse_directory = [](std::string_view value) {
    return parse_config(
        edit_sample("[protocol]", fmt::format("[log]\narchive_dir = \"{}\"\n[protocol]", value)),
        kPath);
  };
  for (const char* value : {"s3://bucket/cidrel", "~/archive", "$HOME/archive"}) {
    const Result<Config> config = parse_directory(value);
    ASSERT_FALSE(config) << value;
    EXPECT_THAT(config.get_error().message, HasSubstr("log.archive_dir: must be the path"));
  }
  EXPECT_TRUE(parse_directory("./~/archive"));
}

TEST(ConfigTest, DefaultsAreSafe) {
  const Config config = *parse_config(edit_sample("durability = \"memory\"", ""), kPath);
  EXPECT_EQ(config.durability, Durability::kDisk);
  EXPECT_FALSE(config.enable_faults);
}

TEST(ConfigTest, ByteOrderMarkAndCarriageReturnsChangeNothing) {
  const std::string text =
      "\xEF\xBB\xBF" + std::regex_replace(std::string(kSample), std::regex("\n"), "\r\n");
  EXPECT_EQ(format_config(*parse_config(text, kPath)),
            format_config(*parse_config(kSample, kPath)));
}

TEST(ConfigTest, ErrorsNameTheLineAndTheCause) {
  struct Case {
    std::string_view original, replacement;
    int line;
    std::string_view cause;
  };
  for (const auto& [original, replacement, line, cause] : std::vector<Case>{
           {"durability", "durabilty", 2, "unknown key durabilty"},
           {"\"memory\"", "\"ram\"", 2, "one of \"disk\", \"memory\", got 'ram'"},
           {"\"memory\"", "memory", 2, "Error while parsing"},
           {"durability = \"memory\"", "enable_faults = 1", 2, "true or false"},
           {"durability = \"memory\"", "\"secrets.key_ring_file\" = 'k'", 2, "unknown key"},
           {"durability = \"memory\"", "secrets = 1", 2, "unknown key secrets"},
           {"[protocol]", "[protocols]", 3, "unknown key protocols"},
           {"leader_timeout_ms", "timeout_ms", 4, "unknown key protocol.timeout_ms"},
           {"leader_timeout_ms", "max_batch_rate", 4, "removed in release 0.2.0; delete it"},
           {"leader_timeout_ms", "injected_late_percent", 4, "needs enable_faults = true"},
           {"= 40", "= 0", 4, "integer from 1 to"},
           {"= 40", "= -1", 4, "got -1"},
           {"= 40", "= 40.0", 4, "got 40.0"},
           {"= 40", "= '40'", 4, "got '40'"},
           {"cluster_id = \"test\"", "", 1, "cluster_id: required"},
           {"[[replicas]]", "[replicas]", 5, "[[replicas]]"},
           {"[[proxies]]", "[[replicas]]", 14, "unknown key client_address"},
           {"data_dir = \"data/0\"", "", 5, "data_dir: required"},
           {"data_dir", "client_address", 9, "unknown key client_address"},
           {"replica-0", "../x", 6, "ASCII letters"},
           {"[::1]:7500", "::1:7500", 8, "[IPv6 address]:port"},
           {"[::1]:7500", "0.0.0.0:7500", 8, "wildcard"},
           {"proxy-0", "replica-0", 11, "used twice"},
           {"\"b\"", "\"replica-0\"", 12, "both a node and a zone"},
           {"\"b\"", "\"all\"", 12, "reserved"},
           {"localhost:7501", "[::1]:7500", 13, "used twice"},
           {"\"write\"", "\"root\"", 18, "one of"},
       }) {
    const Result<Config> config = parse_config(edit_sample(original, replacement), kPath);
    ASSERT_FALSE(config.is_ok()) << replacement;
    EXPECT_THAT(config.get_error().message, StartsWith(fmt::format("{}:{}: ", kPath, line)));
    EXPECT_THAT(config.get_error().message, HasSubstr(cause));
  }
}

TEST(ConfigTest, FormattedTextKeepsStringsAndMovesWithItsDirectory) {
  Config config = *parse_config(kSample, kPath);
  config.users[0].name = "quote\" back\\slash\nnewline é";
  const Config moved = *parse_config(format_config(config), "/srv/cluster.toml");
  EXPECT_EQ(moved.users.at(0).name, config.users[0].name);
  EXPECT_EQ(moved.protocol.leader_timeout, 40ms);
  EXPECT_EQ(moved.replicas.at(0).data_directory, "/srv/data/0");
}

TEST(ConfigTest, SettingsAreTypedByTheirKey) {
  Config config = *parse_config(kSample, kPath);
  for (const char* setting : {"ordering=deadline", "durability=\"disk\"", "cluster_id=123",
                              "enable_faults=true", "protocol.fixed_hold_us=1_000"}) {
    EXPECT_TRUE(apply_setting(config, setting).is_ok()) << setting;
  }
  EXPECT_EQ(config.protocol.ordering, Ordering::kDeadline);
  EXPECT_EQ(config.durability, Durability::kDisk);
  EXPECT_EQ(config.cluster_id, "123");
  EXPECT_TRUE(config.enable_faults);
  EXPECT_EQ(config.protocol.fixed_release_delay, 1ms);
  EXPECT_EQ(config.key_ring_file, "/etc/cidrel/secrets/cluster.keys");

  const auto get_error = [&](const char* setting) {
    return apply_setting(config, setting).get_error().message;
  };
  EXPECT_THAT(get_error("ordering"), HasSubstr("KEY=VALUE"));
  EXPECT_THAT(get_error("protocol.hold=1"), HasSubstr("unknown key protocol.hold"));
  EXPECT_THAT(get_error("protocol.fixed_hold_us=1ms"), HasSubstr("expected an integer"));
}

TEST(AddressTest, ParsesHostNamesAndBothAddressFamilies) {
  for (const char* text : {"db-1.example:1", "10.0.0.1:65535", "[fe80::1%eth0]:7400"}) {
    EXPECT_EQ(format_host_port(*parse_host_port(text)), text);
  }
  for (const char* text : {"", "host", "host:", ":1", "host:0", "host:65536", "host:1x", "a b:1",
                           "[::1]", "[]:1", "[:1", "tcp://host:1"}) {
    EXPECT_FALSE(parse_host_port(text).is_ok()) << text;
  }
}

TEST(ConfigTest, InvalidAddressIsQuotedWithoutItsCredentials) {
  EXPECT_THAT(parse_host_port("redis://user:a@b@host:7400").get_error().message,
              testing::EndsWith("got 'REDACTED@host:7400'"));
}

TEST(ConfigTest, ErrorsQuoteNoPassword) {
  for (const char* value : {"47114711", "4711.4711", "[\"4711\"]",
                            "47114711471147114711471147114711", "t4711", "4711x"}) {
    const Result<Config> config = parse_config(edit_sample("\"hash\"", value), kPath);
    ASSERT_FALSE(config) << value;
    EXPECT_THAT(config.get_error().message, HasSubstr("password_hash"));
    EXPECT_THAT(config.get_error().message, testing::Not(HasSubstr("4711")));
  }
}

}  // namespace
}  // namespace cidrel
