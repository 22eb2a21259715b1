#include <gtest/gtest.h>

#include "history/object_store/s3_signature.h"

namespace cidrel {
namespace {

TEST(S3CredentialsTest, ByteOrderMarkHidesNoKey) {
  const Result<S3Credentials> credentials = parse_s3_credentials(
      "\xEF\xBB\xBF"
      "aws_session_token=token\naws_access_key_id=id\naws_secret_access_key=secret\n");
  ASSERT_TRUE(credentials);
  EXPECT_EQ(credentials->session_token, "token");
}

}  // namespace
}  // namespace cidrel
