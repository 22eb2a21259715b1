#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <future>
#include <map>
#include <memory>

#include "base/member_slot.h"
#include "base/result.h"
#include "base/task_runner.h"
#include "node/agreement_gate.h"

// Passes a `reload` to the proxies that its calls have missed. Each run of the command has an
// ID, which the replicas store, keep increasing, and send to each other. A replica precedes its
// replies to a proxy with a notice of that ID, until the proxy confirms it. A proxy reloads for an
// ID above those that it has confirmed.

namespace cidrel {

using ReloadId = uint64_t;

// A replica's side.
class ReloadRelay {
 public:
  // Blocks. A missing or damaged file counts as empty.
  ReloadRelay(const std::string& directory, AgreementGate& gate, TaskRunnerFactory& runner_factory);

  // Empty `proxy_names` stand for every proxy, known or not. The result is ready once the ID is
  // durable.
  std::shared_future<Status> record_reload(ReloadId id,
                                           const std::vector<std::string>& proxy_names);
  // For each message that the gate admits. Returns whether the service should get it.
  bool admit_message(MonotonicTime now, PeerId source, ByteView message);

 private:
  bool admit_replica_message(MonotonicTime now, PeerId source, ByteView message);
  // `encoded` is a result of encode_ids(). Returns whether an ID has risen.
  bool merge_ids(ByteView encoded);
  bool raise_id(const std::string& proxy_name, ReloadId id);
  ReloadId find_id(std::string_view proxy_name) const;
  Bytes encode_ids() const;
  std::shared_future<Status> publish_ids();
  void send_notice(PeerId proxy);

  const std::string path_;
  AgreementGate& gate_;
  std::map<std::string, ReloadId, std::less<>> ids_;  // By proxy name, or "" for all others.
  boost::unordered_flat_map<uint32_t, ReloadId> confirmed_ids_;  // By PeerId.
  std::array<MonotonicTime, kMaxMembers> next_exchange_times_{};
  std::unique_ptr<TaskRunner> runner_;
};

// A proxy's side.
class ReloadListener {
 public:
  // It must lead to finish_reload(), also if the files are invalid.
  using ReloadStarter = std::function<void(ReloadId)>;

  ReloadListener(MessageSender& sender, ReloadStarter start_reload);

  void finish_reload(ReloadId id) { finished_id_ = std::max(finished_id_, id); }
  // The command has reached this proxy itself. Its clock may be wrong, so `id` covers no other.
  void record_call(ReloadId id) { called_id_ = id; }
  // Like ReloadRelay::admit_message(). It refuses messages during a missed reload, so that a proxy
  // that was cut off finds no leader under its earlier users.
  bool admit_message(MonotonicTime now, PeerId source, ByteView message);

 private:
  MessageSender& sender_;
  ReloadStarter start_reload_;
  ReloadId started_id_ = 0;
  ReloadId finished_id_ = 0;
  ReloadId called_id_ = 0;
  MonotonicTime refusal_end_time_;
};

}  // namespace cidrel
