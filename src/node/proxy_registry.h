#pragma once

#include <array>
#include <memory>

#include "base/task_runner.h"
#include "node/agreement_gate.h"

namespace cidrel {

// Keeps the proxies that a replica knows in its data directory. Otherwise a proxy that is paused or
// partitioned while all replicas restart would be missed by a reload.
class ProxyRegistry {
 public:
  using Entry = std::array<std::string, 3>;  // Address, name, zone.

  // Blocks. A missing or damaged file counts as empty.
  ProxyRegistry(const std::string& directory, const AgreementGate& gate,
                TaskRunnerFactory& runner_factory, MonotonicTime now);

  // The gate's proxies and, for AgreementGate::kProxyRetention after the start, the stored ones.
  std::vector<Entry> list_proxies(MonotonicTime now) const;
  // Starts a write if the list has changed. Call it regularly.
  void save_changes(MonotonicTime now);

 private:
  const std::string path_;
  const AgreementGate& gate_;
  const MonotonicTime start_time_;
  MonotonicTime next_save_time_;  // kNever during a write.
  std::vector<Entry> loaded_entries_;
  std::vector<Entry> saved_entries_;
  std::unique_ptr<TaskRunner> runner_;
};

}  // namespace cidrel
