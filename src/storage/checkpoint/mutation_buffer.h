#pragma once

#include <functional>
#include <vector>

#include "base/result.h"
#include "state/record.h"

namespace cidrel {

// The committed mutations since the last checkpoint, in log order. Growth never moves them.
class MutationBuffer {
 public:
  void append(ByteView mutations);
  // Keeps the memory, so that the next use takes no page faults.
  void clear();
  uint64_t get_size() const { return size_; }
  // Passes the newest mutation of each key to `visit`, in key order, up to its first Error.
  Status visit_newest(const std::function<Status(Mutation)>& visit) const;

 private:
  std::vector<Bytes> chunks_;
  size_t current_index_ = 0;
  uint64_t size_ = 0;
};

}  // namespace cidrel
