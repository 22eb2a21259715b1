#pragma once

#include <memory>

#include "base/result.h"
#include "storage/repair/queued_task_runner.h"

namespace cidrel {

// Gives each runner a thread of the normal priority, whose I/O is not paced.
Result<std::unique_ptr<OfflineRunnerFactory>> create_offline_threads();

}  // namespace cidrel
