#include "cli/command.h"
#include "cli/membership_client.h"
#include "cli/text_table.h"
#include "config/cluster_settings.h"
#include "protocol/membership/membership_change.h"

namespace cidrel {
namespace {

struct UpgradeSurvey {
  std::vector<SurveyedNode> nodes;
  Versions newest_versions;            // That any node supports.
  std::vector<std::string> obstacles;  // To raising the cluster's to those.
};

Versions parse_supported_versions(const nlohmann::json& status) {
  return {status.value("max_cluster_version", 0U), status.value("max_execution_version", 0U)};
}

std::string format_versions(const Versions& versions) {
  return fmt::format("cluster version {} and execution version {}", versions.cluster,
                     versions.execution);
}

// The settings that the node will have under its newest versions.
ClusterSettings parse_finalized_settings(const nlohmann::json& status) {
  const nlohmann::json values = status.value("finalized_settings", nlohmann::json::object());
  ClusterSettings settings;
  for (const auto& [name, value] : values.items()) settings.push_back({name, value});
  return settings;
}

UpgradeSurvey survey_versions(const MembershipClient& client) {
  const Membership& membership = client.get_membership();
  UpgradeSurvey survey{survey_cluster(client.get_admin_client(), client.get_config()),
                       membership.versions};
  std::erase_if(survey.nodes, [&](const SurveyedNode& node) {
    return node.config.is_replica() && !membership.find_member(node.config.name);
  });
  Versions& newest = survey.newest_versions;
  for (const SurveyedNode& node : survey.nodes) {
    const Versions supported = parse_supported_versions(node.status);
    newest = {std::max(newest.cluster, supported.cluster),
              std::max(newest.execution, supported.execution)};
  }
  const SurveyedNode* reference = nullptr;  // The first that supports `newest`.
  for (const SurveyedNode& node : survey.nodes) {
    const auto& [config, status, refusal] = node;
    if (!is_node_reachable(status)) {
      survey.obstacles.push_back(
          fmt::format("{} is unreachable: {}", config.name, get_node_reason(status)));
    } else if (const Versions supported = parse_supported_versions(status);
               !supported.includes(newest)) {
      survey.obstacles.push_back(
          fmt::format("{} supports only {}", config.name, format_versions(supported)));
    } else if (reference == nullptr) {
      reference = &node;
    } else if (const std::string mismatch = describe_mismatch(
                   config.name, parse_finalized_settings(status), reference->config.name,
                   parse_finalized_settings(reference->status));
               !mismatch.empty()) {
      survey.obstacles.push_back("under those versions " + mismatch);
    }
  }
  return survey;
}

Status show_upgrade_status(const std::string& config_path) {
  CIDREL_ASSIGN_OR_RETURN(const MembershipClient client, MembershipClient::connect(config_path));
  const UpgradeSurvey survey = survey_versions(client);
  TextTable rows{{"NODE", "RELEASE", "MAX CLUSTER VERSION", "MAX EXECUTION VERSION"}};
  for (const SurveyedNode& node : survey.nodes) {
    const Versions supported = parse_supported_versions(node.status);
    rows.push_back({node.config.name, "unreachable", "-", "-"});
    if (!is_node_reachable(node.status)) continue;
    rows.back() = {node.config.name, node.status.value("release", "before 0.4.0"),
                   std::to_string(supported.cluster), std::to_string(supported.execution)};
  }
  const Versions& current = client.get_membership().versions;
  fmt::print("{}\nThe cluster has {}.\n", format_text_table(rows), format_versions(current));
  if (survey.newest_versions == current) {
    fmt::print("No reachable node supports a newer one.\n");
  } else if (survey.obstacles.empty()) {
    fmt::print("`cidrel upgrade finalize` would raise it to {}.\n",
               format_versions(survey.newest_versions));
  } else {
    fmt::print("It cannot be raised to {} yet:\n  {}\n", format_versions(survey.newest_versions),
               fmt::join(survey.obstacles, "\n  "));
  }
  return {};
}

Status finalize_upgrade(const std::string& config_path) {
  CIDREL_ASSIGN_OR_RETURN(MembershipClient client, MembershipClient::connect(config_path));
  const UpgradeSurvey survey = survey_versions(client);
  if (survey.newest_versions != client.get_membership().versions) {
    if (!survey.obstacles.empty()) {
      return make_error("nothing was changed: every node must support {}, but {}",
                        format_versions(survey.newest_versions), fmt::join(survey.obstacles, "; "));
    }
    CIDREL_ASSIGN_OR_RETURN(Membership next,
                            plan_version_change(client.get_membership(), survey.newest_versions));
    CIDREL_RETURN_IF_ERROR(client.commit_change(std::move(next)));
  }
  fmt::print("The cluster has {}.\n", format_versions(client.get_membership().versions));
  return {};
}

}  // namespace

void register_upgrade_command(CliCommand& root, const CliContext& /*context*/) {
  CliCommand upgrade = root.add_subcommand("upgrade", "Finish a rolling upgrade");
  const auto config_path = std::make_shared<std::string>();
  CliCommand status = upgrade.add_subcommand("status", "Show the versions that each node supports");
  status.add_config_option(*config_path);
  status.set_action([config_path] { return show_upgrade_status(*config_path); });
  CliCommand finalize = upgrade.add_subcommand(
      "finalize", "Switch to the newest versions. Older binaries can then no longer run");
  finalize.add_config_option(*config_path);
  finalize.set_action([config_path] { return finalize_upgrade(*config_path); });
}

}  // namespace cidrel
