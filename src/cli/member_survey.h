#pragma once

#include <functional>

#include "cli/membership_client.h"
#include "cli/replica_survey.h"

// Which member holds which entries. Each command that gives up a copy, or vouches for a disk,
// decides from this survey.

namespace cidrel {

struct SurveyedMember {
  NodeConfig config;
  nlohmann::json fields;                // As from fetch_node_statuses().
  std::optional<ReplicaStatus> status;  // Empty unless the member has answered.
  // Without `status`: it is starting, or another member receives from it.
  bool is_running = false;
};

class MemberSurvey {
 public:
  using NameFilter = std::function<bool(const std::string& name)>;

  // Blocks. A running replica of the file or the membership may hold the best log, and a later
  // membership. If `is_required` selects one that does not answer, the call waits for
  // kActionStatusTimeout, and then fails.
  static Result<MemberSurvey> collect(
      const std::string& config_path,
      const NameFilter& is_required = [](const std::string&) { return true; });

  // Fails if no member has supplied its membership. The voters are then the replicas of the file.
  const Result<MembershipClient>& get_membership_client() const { return membership_client_; }
  AdminClient& get_admin_client() const { return *client_; }
  // Config::replicas are the voters, by ReplicaIndex.
  const Config& get_voter_config() const { return voter_config_; }
  std::vector<std::string> list_voter_names() const;
  const std::vector<SurveyedMember>& get_members() const { return members_; }
  // `name` is that of a member.
  const SurveyedMember& get_member(std::string_view name) const;

  // Fails if a member has committed an entry of the log of `holder_names`, or of a successor, that
  // none of them holds. `is_compared` selects the members.
  Status check_commits_are_held(const std::vector<std::string>& holder_names,
                                const NameFilter& is_compared) const;

 private:
  explicit MemberSurvey(Result<MembershipClient> membership_client)
      : membership_client_(std::move(membership_client)) {}
  static Result<MemberSurvey> collect_once(const std::string& config_path);
  Status add_members(const std::vector<NodeConfig>& nodes, std::vector<SurveyedMember>& members);
  bool holds_commits_of(const SurveyedMember& holder, const SurveyedMember& witness) const;

  Result<MembershipClient> membership_client_;
  std::unique_ptr<AdminClient> client_;
  Config voter_config_;
  std::vector<SurveyedMember> members_;
  std::vector<SurveyedMember> non_members_;  // The other replicas of the file.
};

// Returns the hash of the log of `replica` through `index`, which must be in its memory,
// or with `may_read_disk` in its write-ahead log. That read blocks the replica.
Result<Hash128> fetch_log_hash(AdminClient& client, const NodeConfig& replica, LogIndex index,
                               bool may_read_disk = false);

}  // namespace cidrel
