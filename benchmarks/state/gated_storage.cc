// Makes `cidrel_gated` from `cidrel`: the linker redirects StorageEngine::open() to this file,
// which gives the storage a GatedRunnerFactory. So the product needs no switch for the benchmark.

#include "gated_runner_factory.h"
#include "storage/storage_engine.h"

namespace cidrel {

using OpenFunction = decltype(StorageEngine::open);
OpenFunction open_real_storage asm("__real_" CIDREL_OPEN_SYMBOL);
OpenFunction open_gated_storage asm("__wrap_" CIDREL_OPEN_SYMBOL);

Result<std::unique_ptr<StorageEngine>> open_gated_storage(const StorageEnvironment& environment,
                                                          const StorageOptions& options,
                                                          const DedupOptions& dedup_options,
                                                          const HistoryOptions& history_options) {
  // A replica process opens one storage.
  static GatedRunnerFactory factory(environment.runner_factory.get());
  StorageEnvironment gated_environment = environment;
  gated_environment.runner_factory = factory;
  return open_real_storage(gated_environment, options, dedup_options, history_options);
}

}  // namespace cidrel
