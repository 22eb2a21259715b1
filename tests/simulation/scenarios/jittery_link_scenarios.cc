// Distant links whose delay varies, but which neither queue nor lose a message.

#include "check/resp.h"
#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

class JitteryLinkScenario : public Scenario {
 protected:
  // Returns whether the last of 300 pipelined writes has committed.
  bool commit_pipeline(int pipeline_index) {
    ProxyHost& proxy = cluster_->get_proxy(0);
    const auto connection = cluster_->open_connection(proxy);
    connection->may_split_input = false;
    const Attempt* last_attempt = nullptr;
    for (int index = 0; index < 300; ++index) {
      const std::string request_id = fmt::format("{}-{}", pipeline_index, index);
      last_attempt = &cluster_->send_command(
          proxy, *connection, check::encode_command({"LOG.APPEND", request_id, Bytes(50, 'x')}));
    }
    wait_until("the last reply", [&] { return last_attempt->is_finished; }, 10s);
    return !last_attempt->reply.starts_with('-');
  }
};
INSTANTIATE_TEST_SUITE_P(, JitteryLinkScenario, testing::Values(1),
                         testing::PrintToStringParamName());

TEST_P(JitteryLinkScenario, JitterFailsNoPipeline) {
  constexpr int kPipelineCount = 40;
  start_cluster();
  get_network().set_conditions({.delay = 30ms, .jitter = 20ms});
  world_.run_for(2s);
  int committed_count = 0;
  while (committed_count < kPipelineCount && commit_pipeline(committed_count)) ++committed_count;
  EXPECT_EQ(committed_count, kPipelineCount);
}

}  // namespace
}  // namespace cidrel::simulation
