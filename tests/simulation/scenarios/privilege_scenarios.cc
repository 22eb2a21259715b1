// Messages that a proxy is not permitted to send.

#include "protocol/batch_group.h"
#include "simulation/scenarios/scenario.h"
#include "state/batch.h"
#include "support/metric_table.h"

namespace cidrel::simulation {
namespace {

TEST_P(Scenario, LeaderRefusesControlPayloadsAndGroupsFromAProxy) {
  start_cluster();
  const ReplicaNode& leader = *get_replica(0).get_node();
  const Bytes control_payload =
      encode_values(BatchHeader{.kind = BatchKind::kControl}, DedupRetention{});
  const Bytes group_payload = encode_values(kBatchGroupMarker, control_payload);
  Submit submit{.header = {.incarnation = 1}};
  Bytes buffer;
  for (const Bytes& payload : {control_payload, group_payload}) {
    ++submit.sequence;
    submit.payload = payload;
    cluster_->get_proxy(0).inject_message(
        PeerId{0}, encode_message(submit, leader.get_replica().get_log_id(), buffer));
  }
  commit_credits(0, "account", 2);
  EXPECT_EQ(collect_metric_table(leader).at("replica_invalid_messages_total"), 2);
}

}  // namespace
}  // namespace cidrel::simulation
