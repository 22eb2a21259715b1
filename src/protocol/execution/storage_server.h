#pragma once

#include <memory>

#include "protocol/execution/application.h"
#include "protocol/execution/storage_client.h"

namespace cidrel {

struct ExecutionOutcome {
  bool has_advanced = false;  // A request was handled, or an entry was executed or made final.
  bool has_results = false;
  MonotonicTime wake_time;
};

// The execution thread's end of the StorageQueues: it turns requests into calls of the Application,
// and their effects into events. It starts no thread itself.
class StorageServer {
 public:
  // `wake_client` is called when there are new events.
  explicit StorageServer(Application& application, std::function<void()> wake_client = [] {});
  ~StorageServer();

  // For the StorageClient.
  StorageQueues& get_queues();

  // Handles the requests, executes and commits a bounded slice, and polls the application. Call it
  // after new requests, after the application's task completions, and at the returned time.
  ExecutionOutcome poll(MonotonicTime now);
  bool has_requests() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace cidrel
