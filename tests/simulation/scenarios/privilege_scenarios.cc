// Messages that a proxy is not permitted to send.

#include "protocol/types/batch_group.h"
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

TEST_P(Scenario, BatchWithAnUnknownCommandEntersNoLog) {
  start_cluster();
  const Bytes payload = encode_values(BatchHeader(), ByteView("\xf0"));
  const Submit submit{.header = {.incarnation = 1}, .sequence = 1, .payload = payload};
  Bytes buffer;
  for (ReplicaIndex index = 0; index < options_.replica_count; ++index) {
    const LogId log_id = get_replica(index).get_node()->get_replica().get_log_id();
    cluster_->get_proxy(0).inject_message(PeerId{index}, encode_message(submit, log_id, buffer));
  }
  commit_credits(0, "account", 2);
  for (ReplicaHost& replica : cluster_->get_replicas()) {
    EXPECT_EQ(replica.collect_metrics().at("replica_invalid_messages_total"), 1);
  }
}

}  // namespace
}  // namespace cidrel::simulation
