#include "node/audited_calls.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "node/json_text.h"
#include "node/membership_discovery.h"
#include "protocol/types/membership.h"

namespace cidrel {
namespace {

constexpr size_t kMaxDetailBytes = 256;

std::string describe_membership_request(const nlohmann::json& request) {
  const auto encoded = request.at("membership").get<std::vector<uint8_t>>();
  const std::optional<Membership> next = decode_membership(Bytes(encoded.begin(), encoded.end()));
  if (!next) return {};
  return fmt::format(
      "generation {} with the voters [{}], the learners [{}], cluster version {} and execution "
      "version {}",
      next->get_generation(), fmt::join(list_member_names(next->voters), ", "),
      fmt::join(list_member_names(next->learners), ", "), next->versions.cluster,
      next->versions.execution);
}

}  // namespace

// Every administrative method is audited, except those that only report.
std::string_view get_audit_action(std::string_view method, bool is_administrative) {
  if (method == "checkpoint.pin") return "copy_checkpoint";
  const bool is_report = method == "status" || method == "metrics" || method.starts_with("get_") ||
                         method == kOfferMembershipMethod;
  return is_administrative && !is_report ? method : "";
}

// Other requests may hold tokens or payloads.
std::string describe_audited_request(std::string_view method, ByteView request) {
  const bool is_membership_change = method == "propose_seal" || method == "force_membership";
  if (!is_membership_change && std::ranges::count(kAuditOnlyMethods, method) == 0) return {};
  const Result<nlohmann::json> fields = parse_json(request);
  if (!fields) return {};
  try {
    return is_membership_change ? describe_membership_request(*fields)
                                : fields->value("detail", "").substr(0, kMaxDetailBytes);
  } catch (const nlohmann::json::exception&) {
    return "malformed request";
  }
}

}  // namespace cidrel
