#include "base/audit_log.h"

namespace cidrel {
namespace {

AuditSink audit_sink;

}  // namespace

void set_audit_sink(AuditSink sink) { audit_sink = std::move(sink); }

void log_audit_event(AuditEvent event) {
  if (audit_sink) audit_sink(std::move(event));
}

}  // namespace cidrel
