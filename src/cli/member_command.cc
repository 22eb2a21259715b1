#include <algorithm>

#include "cli/command.h"
#include "cli/member_survey.h"
#include "config/member_config.h"
#include "protocol/membership/membership_change.h"

namespace cidrel {
namespace {

struct MemberArguments {
  std::string config_path;
  std::string names;
  bool allows_absent_voters = false;
};

Status print_members(const Membership& membership) {
  fmt::print("generation: {}\nvoters: {}\nlearners: {}\n", membership.get_generation(),
             fmt::join(list_member_names(membership.voters), ","),
             fmt::join(list_member_names(membership.learners), ","));
  return {};
}

// After a rollback of the voters' disks, a learner may have the only copy of acknowledged
// writes. The survey waits for `required_name`, which may be empty.
Status check_learners_hold_no_more(const std::string& config_path,
                                   const std::string& required_name) {
  CIDREL_ASSIGN_OR_RETURN(const MemberSurvey survey,
                          MemberSurvey::collect(config_path, [&](const std::string& name) {
                            return name == required_name;
                          }));
  const auto is_learner = [&](const std::string& name) {
    return !survey.get_voter_config().find_replica_index(name);
  };
  for (const SurveyedMember& member : survey.get_members()) {
    if (member.status || !is_learner(member.config.name)) continue;
    fmt::print(stderr, "{}: unreachable, so its log was not compared\n", member.config.name);
  }
  const Status status = survey.check_commits_are_held(survey.list_voter_names(), is_learner);
  if (status) return {};
  return make_error(
      "nothing was changed: {}. Start all voters, or stop that learner to give its writes up",
      status.get_error().message);
}

Status add_member(const MemberArguments& arguments) {
  CIDREL_ASSIGN_OR_RETURN(MembershipClient client,
                          MembershipClient::connect(arguments.config_path));
  const Config& config = client.get_config();
  CIDREL_ASSIGN_OR_RETURN(const ReplicaIndex index, config.find_replica_index(arguments.names));
  CIDREL_RETURN_IF_ERROR(client.add_learner(config.replicas[index]));
  return print_members(client.get_membership());
}

Status remove_member(const MemberArguments& arguments) {
  CIDREL_ASSIGN_OR_RETURN(MembershipClient client,
                          MembershipClient::connect(arguments.config_path));
  const Membership& current = client.get_membership();
  // The file tells a repeated command from a mistyped name.
  if (!current.find_member(arguments.names) &&
      client.get_config().find_replica_index(arguments.names)) {
    return print_members(current);
  }
  CIDREL_ASSIGN_OR_RETURN(Membership next, plan_learner_removal(current, arguments.names));
  // A former voter may have the only copy of the seal, until the new ones have entered.
  CIDREL_RETURN_IF_ERROR(client.prepare_voters(next, arguments.allows_absent_voters));
  CIDREL_RETURN_IF_ERROR(check_learners_hold_no_more(arguments.config_path, arguments.names));
  // The learner may have been loading its disk until now, with history that the voters lack.
  CIDREL_RETURN_IF_ERROR(client.prepare_voters(next, arguments.allows_absent_voters));
  Member removed = *current.find_member(arguments.names);
  const nlohmann::json status = client.fetch_statuses({removed}).front();
  if (status.value("role", "") != "learner" ||
      status.value("generation", 0U) != current.get_generation()) {
    record_removed_member(removed, next);
    // The file may have a later address than the log.
    removed.address = find_member_config(client.get_config(), removed).address;
    record_removed_member(removed, next);
  }
  CIDREL_RETURN_IF_ERROR(client.commit_change(std::move(next)));
  return print_members(current);
}

Status set_voters(const MemberArguments& arguments) {
  CIDREL_ASSIGN_OR_RETURN(const auto names, parse_voter_names(arguments.names));
  CIDREL_ASSIGN_OR_RETURN(MembershipClient client,
                          MembershipClient::connect(arguments.config_path));
  const Membership& current = client.get_membership();
  CIDREL_ASSIGN_OR_RETURN(Membership next, plan_voter_change(current, names));
  CIDREL_RETURN_IF_ERROR(client.prepare_voters(next, arguments.allows_absent_voters));
  if (!std::ranges::is_permutation(names, list_member_names(current.voters))) {
    CIDREL_RETURN_IF_ERROR(check_learners_hold_no_more(arguments.config_path, ""));
    CIDREL_RETURN_IF_ERROR(client.commit_change(std::move(next), arguments.allows_absent_voters));
    return print_members(current);
  }
  // A pending change may have committed during the wait, and made these members learners.
  if (const Result<MembershipClient> later = MembershipClient::connect(arguments.config_path);
      later && later->get_membership().supersedes(current) &&
      !std::ranges::is_permutation(names, list_member_names(later->get_membership().voters))) {
    return make_error("another change has committed meanwhile; repeat the command");
  }
  return print_members(current);
}

}  // namespace

void register_member_command(CliCommand& root, const CliContext& /*context*/) {
  CliCommand member = root.add_subcommand("member", "Change the replicas of a running cluster");
  const auto arguments = std::make_shared<MemberArguments>();
  const auto add_subcommand = [&](const std::string& name, const std::string& description,
                                  Status (*action)(const MemberArguments&)) {
    CliCommand command = member.add_subcommand(name, description);
    command.add_config_option(arguments->config_path);
    command.set_action([arguments, action] { return action(*arguments); });
    return command;
  };

  CliCommand add = add_subcommand("add", "Make a replica of the file a learner", add_member);
  add.add_option("name", &arguments->names, "The replica").require();
  CliCommand set = add_subcommand("set-voters", "Choose the members that vote", set_voters);
  set.add_option("names", &arguments->names, "3, 5 or 7 members, between commas").require();
  CliCommand remove = add_subcommand("remove", "Remove a learner", remove_member);
  remove.add_option("name", &arguments->names, "The learner").require();
  for (CliCommand* command : {&set, &remove}) {
    command->add_option("--allow-absent", &arguments->allows_absent_voters,
                        "Go on although a minority of the voters is unreachable");
  }
}

}  // namespace cidrel
