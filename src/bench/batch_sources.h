#pragma once

#include <memory>

#include "bench/load_plan.h"
#include "bench/request_channel.h"

namespace cidrel::bench {

// Returns a channel whose connections are sources of batches, which the replicas take for proxies.
// Each request leaves at once as a batch of its own, whatever flow control asks for. That measures
// the replicas' cost of a batch, without client sockets.
Result<std::unique_ptr<RequestChannel>> create_batch_sources(const LoadPlan& plan,
                                                             const WorkerShare& share,
                                                             ReplyListener& listener);

}  // namespace cidrel::bench
