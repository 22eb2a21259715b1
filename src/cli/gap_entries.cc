#include "cli/gap_entries.h"

#include <algorithm>

#include "net/old_release.h"

namespace cidrel {
namespace {

// Copies the page after `point`, and returns its last point. That is null if the entries belong to
// another log than `point`.
Result<nlohmann::json> copy_page(AdminClient& client, const NodeConfig& holder,
                                 const NodeConfig& source, const nlohmann::json& point,
                                 uint64_t page_index) {
  Result<nlohmann::json> page = client.call(holder, "read_gap_page", point, kActionStatusTimeout);
  if (page && page->contains("is_other_log")) return nlohmann::json();
  if (page) (*page)["page_index"] = page_index;
  const Result<nlohmann::json> response =
      page ? client.call(source, "stage_gap_page", *page, kActionStatusTimeout) : page;
  if (response) return (*page)["last"];
  return make_error(
      "nothing was changed: cannot copy the entries after the gap of {}: {}; repeat the command",
      holder.name, response.get_error().message);
}

// Release 0.4.0 has no method for pages. Any other failure shows again in the copy.
bool can_stage_pages(AdminClient& client, const NodeConfig& source) {
  const Result<nlohmann::json> response = client.call(
      source, "read_gap_page", {{"index", 0}, {"low", 0}, {"high", 0}}, kActionStatusTimeout);
  return response || !indicates_missing_method(response.get_error());
}

}  // namespace

Result<std::optional<KeptGapEntries>> copy_gap_entries(const MemberSurvey& survey,
                                                       const NodeConfig& source,
                                                       const ReplicaStatus& kept,
                                                       bool is_confirmed) {
  std::vector<const SurveyedMember*> holders;
  for (const SurveyedMember& member : survey.get_members()) {
    // A later view's log has dropped them only if they had not committed.
    if (member.status && member.status->gap_last_index > kept.last_index &&
        member.status->gap_anchor_index <= kept.last_index &&
        member.status->gap_view >= kept.last_normal_view) {
      holders.push_back(&member);
    }
  }
  std::ranges::sort(holders, std::greater(), [](const SurveyedMember* holder) {
    return std::pair(holder->status->gap_view, holder->status->gap_last_index);
  });
  AdminClient& client = survey.get_admin_client();
  if (holders.empty() || !can_stage_pages(client, source)) return std::optional<KeptGapEntries>();
  for (const SurveyedMember* holder : holders) {
    CIDREL_ASSIGN_OR_RETURN(const Hash128 hash, fetch_log_hash(client, source, kept.last_index));
    nlohmann::json point = {
        {"index", kept.last_index.value}, {"low", hash.low}, {"high", hash.high}};
    KeptGapEntries entries{holder->config.name, holder->status->gap_last_index};
    do {
      CIDREL_ASSIGN_OR_RETURN(
          point, copy_page(client, holder->config, source, point, entries.page_count++));
    } while (is_confirmed && !point.is_null() && point["index"] < entries.last_index.value);
    // Otherwise the plan lists the entries as lost.
    if (!point.is_null()) return std::optional(entries);
  }
  return std::optional<KeptGapEntries>();
}

}  // namespace cidrel
