// The archive against stores with a cost, a past, other users, or a certificate.

#include <gmock/gmock.h>
#include <openssl/pem.h>
#include <sys/fsuid.h>
#include <sys/stat.h>

#include <boost/asio/ip/tcp.hpp>
#include <deque>
#include <thread>

#include "disk/posix_file_system.h"
#include "history/object_store/guarded_store.h"
#include "history/object_store/http_client.h"
#include "support/metric_table.h"
#include "support/temporary_directory.h"
#include "support/tls_certificate.h"
#include "unit/history/history_harness.h"

namespace cidrel {
namespace {

// Sizes are 1,024 times smaller than in production, as are the harness's objects.
constexpr uint64_t kScale = 1024;

class SlowStore final : public ObjectStore {
 public:
  explicit SlowStore(std::shared_ptr<ObjectStore> store) : store_(std::move(store)) {}

  std::string get_location() const override { return store_->get_location(); }
  Status put_object(const std::string& key, ByteView content, TaskRunner* runner) override {
    delay_request(runner, content.size());
    return store_->put_object(key, content, runner);
  }
  Result<ObjectPart> get_object(const std::string& key, ByteRange range,
                                TaskRunner* runner) override {
    Result<ObjectPart> part = store_->get_object(key, range, runner);
    delay_request(runner, part ? part->content.size() : 0);
    return part;
  }
  Result<std::vector<std::string>> list_keys(const std::string& prefix,
                                             const std::string& start_after, size_t max_count,
                                             TaskRunner* runner) override {
    delay_request(runner, 0);
    return store_->list_keys(prefix, start_after, max_count, runner);
  }

 private:
  static void delay_request(TaskRunner* runner, uint64_t byte_count) {
    if (runner == nullptr) return;
    runner->pause_for(30ms + std::chrono::microseconds(byte_count * kScale / 88));
  }

  std::shared_ptr<ObjectStore> store_;
};

// Uploads the archive's first object while it is being asked whether it has seen one.
class UploadingPeer final : public PeerRpcClient {
 public:
  explicit UploadingPeer(ObjectStore& store) : store_(store) {}

  Result<Bytes> call(ReplicaIndex /*replica*/, std::string_view /*method*/,
                     ByteView /*request*/) override {
    CIDREL_RETURN_IF_ERROR(store_.put_object("cluster/first.fork", "\n", nullptr));
    return store_.get_location();
  }

 private:
  ObjectStore& store_;
};

TEST(GuardedStoreTest, ArchiveThatAPeerCreatesDuringTheCheckIsNotTakenForUnmounted) {
  simulation::Scheduler scheduler(1);
  simulation::SimulatedFileSystem disk(scheduler);
  ASSERT_TRUE(disk.create_directories("/archive"));
  const std::shared_ptr<ObjectStore> store = create_directory_store(disk, "/archive", "peer");
  UploadingPeer peer(*store);
  const auto keys = GuardedStore(store, disk, "/marker", peer, PeerList(0, 3))
                        .list_keys("cluster", "cluster/", /*max_count=*/10, nullptr);
  ASSERT_TRUE(keys) << keys.get_error().message;
  EXPECT_THAT(*keys, testing::ElementsAre("cluster/first.fork"));
}

// Only replica 0 has mounted the archive, and it fails just after it has created the directory.
TEST(GuardedStoreTest, MajorityLearnsOfANewArchiveAtItsFirstUpload) {
  simulation::Scheduler scheduler(1);
  simulation::SimulatedRpcServers servers;
  simulation::SimulatedRpcClient client(scheduler, servers);
  std::deque<simulation::SimulatedFileSystem> disks;
  std::deque<GuardedStore> stores;
  for (const ReplicaIndex index : {0U, 1U, 2U}) {
    simulation::SimulatedFileSystem& disk = disks.emplace_back(scheduler);
    ASSERT_TRUE(disk.create_directories("/archive"));
    stores.emplace_back(create_directory_store(disk, "/archive", "any"), disk, "/marker", client,
                        PeerList(index, 3));
  }
  for (const ReplicaIndex index : {0U, 1U})
    stores[index].register_methods(servers.get_server(index));
  ASSERT_TRUE(stores[0].put_object("cluster/first.fork", "\n", nullptr));
  servers.get_server(0).stop();
  EXPECT_FALSE(stores[2].put_object("cluster/first.fork", "\n", nullptr));
}

class ArchiveStoreTest : public testing::Test, protected HistoryHarness {
 protected:
  double get_metric(ReplicaIndex index, const std::string& name) {
    return collect_metric_table(*replicas[index].history).at(name);
  }
  bool wait_for_archive(ReplicaIndex index) {
    return wait_until([&] { return get_metric(index, "history_unarchived_entries") == 0; });
  }
};

TEST_F(ArchiveStoreTest, UploadsAndComparesTwiceThePeakRate) {
  constexpr double kPeakBytesPerSecond = 300'000 * 230;
  for (const ReplicaIndex index : {0, 1})
    ASSERT_TRUE(open_replica(index) && commit_checkpoint(index, 2000));
  enable_archive();
  archive_store = std::make_shared<SlowStore>(archive_store);
  for (const ReplicaIndex index : {0, 1}) {
    const MonotonicTime start = scheduler.get_time();
    ASSERT_TRUE(open_replica(index) && wait_for_archive(index));
    EXPECT_GT(get_metric(0, "history_uploaded_bytes_total") * kScale /
                  convert_to_seconds(scheduler.get_time() - start),
              2 * kPeakBytesPerSecond);
  }
  EXPECT_EQ(get_metric(1, "history_uploaded_bytes_total"), 0);
}

TEST_F(ArchiveStoreTest, AnotherReplicaTakesOverFromASlowUploader) {
  options.retry_interval = 50ms;  // Replica 0 adds an object well within 10 of these.
  for (const ReplicaIndex index : {0, 1})
    ASSERT_TRUE(open_replica(index) && commit_checkpoint(index, 20000));
  enable_archive();
  ASSERT_TRUE(open_replica(1));
  archive_store = std::make_shared<SlowStore>(archive_store);
  ASSERT_TRUE(open_replica(0));
  run_for(4s);
  EXPECT_EQ(get_metric(1, "history_unarchived_entries"), 0);
}

// The second log replaces the first, which nevertheless goes on. The third is unrelated.
TEST_F(ArchiveStoreTest, EachLogReadsOnlyItsOwnEntries) {
  options.retention_bytes = 40 << 10;
  enable_archive();
  replicas[0].log = {.id = 9};
  replicas[1].log = {.id = 7, .replaced_ids = {9}};
  replicas[2].log = {.id = 8};
  ASSERT_TRUE(open_replica(0) && commit_checkpoint(0, 3000) && wait_for_archive(0));
  ASSERT_TRUE(open_replica(1) && commit_checkpoint(1, 333) && commit_checkpoint(1, 2000, 1));
  ASSERT_TRUE(open_replica(2) && commit_checkpoint(2, 2500, 2) && commit_checkpoint(0, 4000));
  ASSERT_TRUE(wait_for_archive(1));
  EXPECT_THAT(open_history_archive(archive_disk, {"/archive"}, "cluster").get_error().message,
              testing::HasSubstr("holds several logs"));

  const auto check_log = [&](ReplicaIndex index, PositionRange own_range) {
    ASSERT_TRUE(wait_for_archive(index) &&
                wait_until([&] { return get_first_local_position(index) > 1000; }));
    const HistorySource archive = *open_history_archive(archive_disk, {"/archive"}, "cluster",
                                                        std::to_string(replicas[index].log.id));
    EXPECT_EQ(*verify_history(archive), (PositionRange{{1}, own_range.last}));
    for (const HistorySource& source : {archive, get_source(index)}) {
      EXPECT_TRUE(check_entries(source, {{1}, own_range.first - 1}));
      EXPECT_TRUE(check_entries(source, own_range, index));
    }
  };
  check_log(0, {{1}, {4000}});
  check_log(1, {{334}, {2000}});
  check_log(2, {{1}, {2500}});

  // These objects are the first to expire.
  ASSERT_TRUE(remove_recursively(archive_disk, "/archive/cluster/forks"));
  ASSERT_TRUE(open_replica(2) && commit_checkpoint(2, 3500, 2));
  check_log(2, {{1}, {3500}});
}

TEST(DirectoryStoreTest, IsSharedWithExactlyThoseWhoMayWriteToIt) {
  const auto file_system = create_posix_file_system();
  for (const auto& [directory_mode, expected_mode] :
       std::map<mode_t, mode_t>{{0755, 0600}, {0775, 0640}, {01777, 0644}}) {
    const TemporaryDirectory directory;
    ASSERT_EQ(chmod(directory.get_path().c_str(), directory_mode), 0);
    const auto store = create_directory_store(*file_system, directory.get_path(), "writer");
    // These calls have an effect only for root.
    const bool is_shared = expected_mode != 0600;
    if (is_shared) setfsuid(60001);
    EXPECT_TRUE(store->put_object("cluster/0/a.segment", "a", nullptr));
    if (is_shared) setfsuid(60002);
    EXPECT_TRUE(store->put_object("cluster/0/b.segment", "b", nullptr));
    EXPECT_TRUE(store->get_object("cluster/0/a.segment", {}, nullptr));
    setfsuid(geteuid());
    struct stat status{};
    ASSERT_EQ(stat(join_path(directory.get_path(), "cluster/0/a.segment").c_str(), &status), 0);
    EXPECT_EQ(status.st_mode & 0777, expected_mode);
  }
}

TEST(HttpClientTest, TrustsTheFirstSystemBundleThatExists) {
  const std::shared_ptr<SSL_CTX> tls_context(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  install_self_signed_certificate(tls_context.get());
  X509* certificate = SSL_CTX_get0_certificate(tls_context.get());
  X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_ASC,
                             reinterpret_cast<const unsigned char*>("localhost"), -1, -1, 0);
  X509_set_issuer_name(certificate, X509_get_subject_name(certificate));
  X509_gmtime_adj(X509_getm_notAfter(certificate), 3600);
  X509_sign(certificate, SSL_CTX_get0_privatekey(tls_context.get()), nullptr);
  const TemporaryDirectory directory;
  const std::string bundle_path = join_path(directory.get_path(), "bundle.pem");
  PEM_write_bio_X509(std::shared_ptr<BIO>(BIO_new_file(bundle_path.c_str(), "w"), BIO_free).get(),
                     certificate);
  // NOLINTBEGIN(concurrency-mt-unsafe): no other thread runs.
  unsetenv("SSL_CERT_FILE");
  unsetenv("SSL_CERT_DIR");
  // NOLINTEND(concurrency-mt-unsafe)

  boost::asio::io_context context;
  boost::asio::ip::tcp::acceptor acceptor(context, {boost::asio::ip::address_v4::loopback(), 0});
  const auto send_request = [&](std::vector<std::string> system_ca_files) {
    const std::jthread server([&] {
      auto socket = acceptor.accept();
      const std::shared_ptr<SSL> session(SSL_new(tls_context.get()), SSL_free);
      SSL_set_fd(session.get(), socket.native_handle());
      std::array<char, 1024> request{};
      if (SSL_accept(session.get()) != 1 ||
          SSL_read(session.get(), request.data(), request.size()) <= 0)
        return;
      constexpr ByteView kResponse = "HTTP/1.1 204 No Content\r\n\r\n";
      SSL_write(session.get(), kResponse.data(), kResponse.size());
    });
    const auto client =
        *create_http_client({true, "localhost", std::to_string(acceptor.local_endpoint().port()),
                             "", std::move(system_ca_files)});
    return client->send_request({"GET", "/"}, [] { return true; });
  };
  EXPECT_EQ(send_request({bundle_path + ".absent", bundle_path})->status, 204);
  const Error error = send_request({bundle_path + ".absent"}).get_error();
  EXPECT_THAT(error.message, testing::HasSubstr("certificate verify failed"));
  EXPECT_NE(error.error_number, EAGAIN);
}

}  // namespace
}  // namespace cidrel
