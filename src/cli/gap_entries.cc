#include "cli/gap_entries.h"

#include <algorithm>

namespace cidrel {
namespace {

// Copies the page after `point`, and returns its last point.
Result<nlohmann::json> copy_page(AdminClient& client, const NodeConfig& holder,
                                 const NodeConfig& source, const nlohmann::json& point,
                                 uint64_t page_index) {
  CIDREL_ASSIGN_OR_RETURN(nlohmann::json page,
                          client.call(holder, "read_gap_page", point, kActionStatusTimeout));
  page["page_index"] = page_index;
  CIDREL_RETURN_IF_ERROR(client.call(source, "stage_gap_page", page, kActionStatusTimeout));
  return page["last"];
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
  std::optional<KeptGapEntries> entries;
  for (const SurveyedMember* holder : holders) {
    // The plan lists the entries as lost if the hashes differ, or a replica runs release 0.4.0.
    const Result<Hash128> hash = fetch_log_hash(client, source, kept.last_index);
    if (!hash) break;
    Result<nlohmann::json> point =
        copy_page(client, holder->config, source,
                  {{"index", kept.last_index.value}, {"low", hash->low}, {"high", hash->high}}, 0);
    if (!point) continue;
    entries = {holder->config.name, holder->status->gap_last_index, 1};
    while (is_confirmed && point->value("index", uint64_t{0}) < entries->last_index.value) {
      point = copy_page(client, holder->config, source, *point, entries->page_count++);
      if (!point) {
        return make_error("nothing was changed: cannot copy the entries of {}: {}",
                          entries->holder_name, point.get_error().message);
      }
    }
    break;
  }
  return entries;
}

}  // namespace cidrel
