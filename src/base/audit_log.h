#pragma once

#include <functional>
#include <string>

namespace cidrel {

// Who did what, and with which result. docs/security.md lists the events.
struct AuditEvent {
  std::string_view name;     // A constant.
  std::string_view outcome;  // A constant, which is "ok" for a success.
  std::string user;          // Any bytes, if a login has failed.
  std::string address;
  std::string action;
  std::string detail = {};  // Without any secret, request ID or payload.
  // The sink returns only once the event is written, or after a short timeout.
  bool is_awaited = false;
};

// Any thread may call it.
using AuditSink = std::function<void(AuditEvent)>;

// Installs the process's sink, before other threads start. Without one, events are discarded.
void set_audit_sink(AuditSink sink);
void log_audit_event(AuditEvent event);

}  // namespace cidrel
