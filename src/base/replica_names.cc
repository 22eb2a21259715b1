#include "base/replica_names.h"

#include <fmt/format.h>

#include <mutex>

#include "base/member_slot.h"

namespace cidrel {
namespace {

std::mutex replica_names_mutex;
std::vector<std::string> replica_names;

}  // namespace

void set_replica_names(std::vector<std::string> names) {
  const std::scoped_lock lock(replica_names_mutex);
  replica_names = std::move(names);
}

std::string describe_replica(ReplicaIndex index) {
  if (index == kLearnerIndex) return "the learner";
  const std::scoped_lock lock(replica_names_mutex);
  return index < replica_names.size() ? replica_names[index] : fmt::format("replica {}", index);
}

}  // namespace cidrel
