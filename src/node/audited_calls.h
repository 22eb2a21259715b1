#pragma once

#include <array>
#include <string>
#include <string_view>

#include "base/bytes.h"

// Which calls of a node cause the event `audit_admin_call`, and what it says about them.

namespace cidrel {

// Their only effect is the event, with the `detail` of their request.
inline constexpr std::array<std::string_view, 2> kAuditOnlyMethods{"backup", "declare_archive"};

// See RpcServer::set_audit_actions().
std::string_view get_audit_action(std::string_view method, bool is_administrative);
std::string describe_audited_request(std::string_view method, ByteView request);

}  // namespace cidrel
