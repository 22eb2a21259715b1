#include <gtest/gtest.h>

#include "unit/storage/exchange_cluster.h"

namespace cidrel::testing_support {
namespace {

// Shutdown fails background reads with ECANCELED, while removals still succeed.
class CancelledReadTest : public testing::Test, public StorageHarness {
 protected:
  void SetUp() override {
    ASSERT_TRUE(open_storage());
    commit_line("LOG.APPEND id x");
    write_checkpoint();
  }
};

TEST_F(CancelledReadTest, PublicationKeepsTheLogIdAndTheManifestCopy) {
  CheckpointStore store(file_system, "/data/checkpoint", /*unique_seed=*/1, "/data");
  const CheckpointPin manifest = storage->get_checkpoint_store().pin_published();
  file_system.set_open_error(ECANCELED);
  EXPECT_FALSE(store.publish(manifest));
  file_system.set_open_error(0);
  EXPECT_TRUE(read_whole_file(file_system, "/data/history/log-id"));
  EXPECT_TRUE(read_whole_file(file_system, "/data/manifest-copy"));
}

TEST_F(CancelledReadTest, ScrubberReportsNoDamagedManifest) {
  const uint64_t rewrite_count = get_hit_count("scrubber.manifest_rewritten");
  file_system.set_open_error(ECANCELED);
  run_for(3 * options.storage.transfer.scrub_interval);
  EXPECT_EQ(get_hit_count("scrubber.manifest_rewritten"), rewrite_count);
}

}  // namespace
}  // namespace cidrel::testing_support
