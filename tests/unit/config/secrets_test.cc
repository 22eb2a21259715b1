#include "config/secrets.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>

#include "os/entropy.h"
#include "os/text_file.h"

namespace cidrel {
namespace {

using testing::HasSubstr;

class SecretsTest : public testing::Test {
 protected:
  ~SecretsTest() override { std::filesystem::remove_all(directory_); }

  std::string get_load_error(std::string_view text, mode_t mode = 0600) {
    std::filesystem::remove(config_.key_ring_file);  // A replaced file would keep its mode.
    EXPECT_TRUE(write_text_file(config_.key_ring_file, text, mode).is_ok());
    const auto keys = load_key_ring(config_);
    return keys ? "" : keys.get_error().message;
  }

  const std::string directory_ = testing::TempDir() + "cidrel-" + generate_cluster_id();
  const Config config_{.key_ring_file = directory_ + "/ring",
                       .proxy_key_ring_file = directory_ + "/proxy",
                       .request_id_key_file = directory_ + "/request"};
};

TEST_F(SecretsTest, CreationKeepsExistingKeys) {
  const std::vector<Bytes> ring = {generate_random_bytes(32), generate_random_bytes(32)};
  ASSERT_TRUE(save_key_ring(config_, ring).is_ok());
  ASSERT_TRUE(create_missing_secrets(config_).is_ok());
  EXPECT_EQ(*load_key_ring(config_), ring);
  EXPECT_EQ(load_request_id_key(config_)->size(), kRequestIdKeyBytes);
}

TEST_F(SecretsTest, ProxyKeysNeverOverwriteAnotherSecret) {
  ASSERT_TRUE(create_missing_secrets(config_).is_ok());
  for (const std::string& path : {config_.key_ring_file, config_.request_id_key_file}) {
    Config config = config_;
    config.proxy_key_ring_file = path;
    const std::string expected_text = *read_text_file(path);
    EXPECT_FALSE(update_proxy_key_ring(config).is_ok());
    EXPECT_EQ(*read_text_file(path), expected_text);
  }
}

TEST_F(SecretsTest, AcceptsEditorsLineEndings) {
  EXPECT_EQ(get_load_error("\xEF\xBB\xBF" + std::string(64, 'A') + " \r\n\r\n"), "");
  EXPECT_EQ(*load_key_ring(config_), std::vector<Bytes>{Bytes(32, '\xaa')});
}

TEST_F(SecretsTest, RefusesBadFilesWithoutQuotingThem) {
  const std::string key(64, 'a');
  EXPECT_EQ(get_load_error(key, 0440), "");
  EXPECT_THAT(get_load_error(key, 0660), HasSubstr("mode 0660"));
  EXPECT_THAT(get_load_error(key, 0604), HasSubstr("mode 0604"));
  EXPECT_THAT(get_load_error(""), HasSubstr("holds 0 keys"));
  for (const std::string& bad_key : {key + "aa", key.substr(2), key.substr(1) + "x"}) {
    const std::string error = get_load_error(fmt::format("{}\n{}", key, bad_key));
    EXPECT_THAT(error, HasSubstr("ring:2: expected a key of 64"));
    EXPECT_THAT(error, testing::Not(HasSubstr("aaaaaaaa")));
  }
}

}  // namespace
}  // namespace cidrel
