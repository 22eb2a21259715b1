#pragma once

#include <array>
#include <memory>

#include "base/task_runner.h"
#include "node/agreement_gate.h"

namespace cidrel {

// Keeps the proxies that a replica knows in its data directory. Otherwise a proxy that is paused or
// partitioned while all replicas restart would be missed by a reload. It also keeps the exits that
// the replica saw, which override the entries of a replica that was down at that time.
class ProxyRegistry {
 public:
  using Entry = std::array<std::string, 4>;  // Address, name, zone, instance ID.

  // Blocks. A missing or damaged file counts as empty.
  ProxyRegistry(const std::string& directory, const AgreementGate& gate,
                TaskRunnerFactory& runner_factory, MonotonicTime now);

  // The gate's proxies and, for AgreementGate::kProxyRetention after the start, the stored ones.
  std::vector<Entry> list_proxies(MonotonicTime now) const;
  // The instance IDs of the last AgreementGate::kMaxExitCount proxies that exited.
  std::vector<std::string> list_exited_proxies() const;
  // Starts a write if either list has changed. Call it regularly.
  void save_changes(MonotonicTime now);

 private:
  Bytes encode_content(MonotonicTime now) const;

  const std::string path_;
  const AgreementGate& gate_;
  const MonotonicTime start_time_;
  MonotonicTime next_save_time_;  // kNever during a write.
  std::vector<Entry> loaded_entries_;
  std::vector<std::string> loaded_exits_;
  Bytes saved_content_;
  std::unique_ptr<TaskRunner> runner_;
};

}  // namespace cidrel
