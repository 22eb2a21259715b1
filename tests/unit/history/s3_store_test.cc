#include "history/object_store/s3_store.h"

#include <gmock/gmock.h>

#include <boost/asio/ip/tcp.hpp>
#include <future>

#include "unit/history/history_harness.h"

// tests/cluster/test_archive.py tests the store against a real S3-compatible server.

namespace cidrel {
namespace {

using testing::HasSubstr;
using testing::Not;

class S3StoreTest : public testing::Test {
 protected:
  Result<std::shared_ptr<ObjectStore>> create_store(const std::string& url,
                                                    ByteView credentials = kCredentials) {
    EXPECT_TRUE(replace_file_atomically(disk_, "/credentials", credentials));
    return create_object_store(disk_, {.s3_url = url, .s3_credentials_file = "/credentials"}, "");
  }

  Status check_credentials(ByteView credentials) {
    EXPECT_TRUE(replace_file_atomically(disk_, "/credentials", credentials));
    return check_s3_credentials(disk_, {.s3_credentials_file = "/credentials"});
  }

  // Returns the first bytes of an upload of "abc" to a server that then closes the connection.
  Bytes capture_upload(const std::string& scheme, const std::string& host) {
    boost::asio::io_context context;
    boost::asio::ip::tcp::acceptor server(context, {boost::asio::ip::address_v4::loopback(), 0});
    const auto store = *create_store(
        fmt::format("{}://{}:{}/bucket", scheme, host, server.local_endpoint().port()));
    auto received = std::async(std::launch::async, [&server] {
      Bytes bytes(4096, '\0');
      bytes.resize(server.accept().read_some(boost::asio::buffer(bytes)));
      return bytes;
    });
    EXPECT_FALSE(store->put_object("key", "abc", {}));
    return received.get();
  }

  static constexpr ByteView kCredentials =
      "[default]\r\naws_access_key_id = id\r\naws_secret_access_key=hidden\r\n";
  simulation::Scheduler scheduler_;
  simulation::SimulatedFileSystem disk_{scheduler_};
};

TEST_F(S3StoreTest, ChecksUrlWithoutQuotingIt) {
  for (const char* url : {"https://localhost/bucket", "http://[::1]:9000/bucket/a/b/"}) {
    EXPECT_TRUE(create_store(url)) << url;
  }
  for (const char* url : {"s3://bucket", "http://localhost", "http://id:hidden@localhost/bucket"}) {
    EXPECT_THAT(create_store(url).get_error().message,
                testing::AllOf(HasSubstr("log.archive_s3_url"), Not(HasSubstr("hidden"))));
  }
}

// Creating a store makes no connection.
TEST_F(S3StoreTest, PlaintextBeyondLoopbackNeedsConsent) {
  for (const char* host : {"192.0.2.1", "[2001:db8::1]:9000", "127.0.0.1.invalid"}) {
    const std::string url = fmt::format("http://{}/bucket", host);
    const auto store = create_store(url);
    ASSERT_FALSE(store) << url;
    EXPECT_THAT(store.get_error().message, HasSubstr("log.allow_plaintext_archive = true"));
    EXPECT_TRUE(create_object_store(
        disk_, {.s3_url = url, .s3_credentials_file = "/credentials", .allows_plaintext = true},
        ""));
    EXPECT_TRUE(create_store(fmt::format("https://{}/bucket", host)));
  }
}

TEST_F(S3StoreTest, MissingCredentialsAreAnOutageAndNotALoss) {
  const auto store = create_object_store(
      disk_, {.s3_url = "http://127.0.0.1:1/bucket", .s3_credentials_file = "/missing"}, "");
  ASSERT_TRUE(store);
  const Status status = check_s3_credentials(disk_, {.s3_credentials_file = "/missing"});
  ASSERT_FALSE(status);
  EXPECT_FALSE(indicates_absent_entry(status.get_error()));
}

TEST_F(S3StoreTest, IncompleteCredentialsAreATransientFailure) {
  EXPECT_EQ(check_credentials("").get_error().error_number, EAGAIN);
  ASSERT_TRUE(disk_.remove_file("/credentials"));
  const Status status = check_s3_credentials(disk_, {.s3_credentials_file = "/credentials"});
  EXPECT_EQ(status.get_error().error_number, EAGAIN);
}

TEST_F(S3StoreTest, RefusesQuotesAndCommentsWithoutQuotingTheValue) {
  const std::string prefix = "aws_access_key_id = id\naws_secret_access_key = ";
  EXPECT_TRUE(check_credentials(prefix + "hidden/+=#\r\n"));
  for (const char* value : {"\"hidden\"", "'hidden'", "hidden  # production", "hidden\xC2\xA0"}) {
    const Status status = check_credentials(prefix + value);
    ASSERT_FALSE(status) << value;
    EXPECT_THAT(status.get_error().message,
                testing::AllOf(HasSubstr("line 2"), Not(HasSubstr("hidden"))));
  }
}

TEST_F(S3StoreTest, RefusesIncompleteOrAmbiguousCredentials) {
  EXPECT_THAT(check_credentials("aws_access_key_id = id\n").get_error().message,
              HasSubstr("/credentials: aws_access_key_id or aws_secret_access_key is missing"));
  EXPECT_THAT(check_credentials(Bytes(kCredentials).append(kCredentials)).get_error().message,
              HasSubstr("exactly one profile"));
}

TEST_F(S3StoreTest, UploadHasTheDigestThatObjectLockRequires) {
  EXPECT_THAT(capture_upload("http", "127.0.0.1"),
              testing::AllOf(HasSubstr("content-md5: kAFQmDzST7DWlj99KOF/cg==\r\n"),
                             HasSubstr("SignedHeaders=content-md5;host;")));
}

TEST_F(S3StoreTest, SendsOnlyAHostNameAsTheTlsServerName) {
  EXPECT_THAT(capture_upload("https", "localhost"), HasSubstr("localhost"));
  EXPECT_THAT(capture_upload("https", "127.0.0.1"), Not(HasSubstr("127.0.0.1")));
}

TEST_F(S3StoreTest, ShutdownInterruptsRequestToSilentServer) {
  struct StoppingRunner : TaskRunner {
    void submit(std::function<void()> /*work*/, std::function<void()> /*completion*/) override {}
    bool pause_for(Duration /*duration*/) override { return ++call_count < 5; }
    int call_count = 0;
  } runner;
  boost::asio::io_context context;
  const boost::asio::ip::tcp::acceptor server(context,
                                              {boost::asio::ip::address_v4::loopback(), 0});
  const auto store =
      *create_store(fmt::format("http://127.0.0.1:{}/bucket", server.local_endpoint().port()));
  EXPECT_THAT(store->get_object("key", {}, &runner).get_error().message,
              HasSubstr("/bucket/key failed: Operation canceled"));
}

}  // namespace
}  // namespace cidrel
