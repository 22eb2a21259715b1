#pragma once

#include <memory>
#include <string>

#include "base/audit_log.h"
#include "base/logging.h"

namespace cidrel {

// Writes log events to a descriptor, one JSON object a line, with the fields time, level, node,
// event and message. A thread of its own does the writing, so a slow reader blocks no caller: when
// the bounded queue is full, events are dropped, and their number is logged later.
class JsonLogWriter {
 public:
  JsonLogWriter(int descriptor, std::string node_name);
  // Waits up to a second for the queued events to be written.
  ~JsonLogWriter();

  // The sink may outlive the writer. It then discards events.
  LogSink get_sink() const;
  // Likewise. Its events have further fields, and each kind has its own rate limit.
  AuditSink get_audit_sink() const;

 private:
  struct Queue;
  std::shared_ptr<Queue> queue_;
};

}  // namespace cidrel
