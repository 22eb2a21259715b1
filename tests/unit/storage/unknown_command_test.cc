#include <gmock/gmock.h>

#include "protocol/types/batch_group.h"
#include "unit/storage/storage_harness.h"

namespace cidrel::testing_support {
namespace {

class UnknownCommandTest : public testing::Test, protected StorageHarness {
 protected:
  // A credit, and then an opcode that the ledger lacks.
  Bytes build_unknown_batch(uint8_t version) const {
    return *build_payload(commands, {"LEDGER.CREDIT id account 1"}, {.version = version}) +
           encode_values(ByteView("\xf0"));
  }
};

TEST_F(UnknownCommandTest, ReplicaStopsInsteadOfSkippingTheBatch) {
  const Bytes batch = build_unknown_batch(kBatchFormatVersion);
  const Bytes later_batch =
      *build_payload(commands, {"LOG.TAIL"}, {.version = kBatchFormatVersion + 1});
  const Bytes group =
      encode_values(kBatchGroupMarker, *build_payload(commands, {"LOG.APPEND a x"}), batch);
  for (const Bytes& payload : {batch, later_batch, group}) {
    ASSERT_TRUE(open_storage());
    EXPECT_FALSE(storage->accepts_payload(payload));
    EXPECT_EQ(commit_payload(std::make_shared<const Bytes>(payload)), std::nullopt);
    ASSERT_FALSE(fatal_status);
    EXPECT_THAT(fatal_status.get_error().message, testing::HasSubstr("index 1 has a command"));
    EXPECT_EQ(storage->get_committed_summary(), StateSummary());
  }
}

TEST_F(UnknownCommandTest, BatchOfVersion3StillCommitsWithoutEffect) {
  ASSERT_TRUE(open_storage());
  EXPECT_EQ(commit_payload(std::make_shared<const Bytes>(build_unknown_batch(3))),
            Lines{"malformed"});
}

}  // namespace
}  // namespace cidrel::testing_support
