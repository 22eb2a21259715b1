#pragma once

#include <memory>

#include "cli/cluster_status.h"
#include "protocol/types/membership.h"

namespace cidrel {

// Like load_config(), but Config::replicas are the current voters, by ReplicaIndex. If no member
// answers, they are those of the file.
Result<Config> load_voter_config(const std::string& path);
// `voter_config` is a result of load_voter_config().
Result<ReplicaIndex> find_voter_index(const Config& voter_config, const std::string& name);
// `text` has 3, 5 or 7 names between commas.
Result<std::vector<std::string>> parse_voter_names(const std::string& text);

// Changes the members or the versions of a running cluster. Blocking.
class MembershipClient {
 public:
  // Fails unless a member answers.
  static Result<MembershipClient> connect(const std::string& config_path);

  const Config& get_config() const { return config_; }
  AdminClient& get_admin_client() const { return *client_; }
  const Membership& get_membership() const { return membership_; }

  std::vector<nlohmann::json> fetch_statuses(const std::vector<Member>& members) const;
  // Waits until the voters of `next` have the log and the history. With `allows_absent_voters`, a
  // minority of them may be unreachable, or make no progress. If `next` lacks a reachable member,
  // they first verify their history, once.
  Status prepare_voters(const Membership& next, bool allows_absent_voters);
  // Commits the seal that begins `next`, and waits until its reachable voters serve. A majority
  // suffices with `allows_absent_voters`, or if the voters stay the same.
  Status commit_change(Membership next, bool allows_absent_voters = false);
  // For a member, it only records a changed address.
  Status add_learner(const NodeConfig& replica);

 private:
  MembershipClient() = default;
  // Waits for as long as `members` make progress. Without `awaits_minority`, that does not apply to
  // the last `max_absent_count`.
  // It also waits while one of `members` lacks entries that one of `removed_names` may have.
  Status wait_until_ready(const std::vector<Member>& members, size_t max_absent_count,
                          const std::vector<std::string>& removed_names = {},
                          bool awaits_minority = true) const;
  // Takes the file's addresses, unless a member answers only at its present one.
  void update_addresses(Membership& membership) const;
  // Returns the voters of `next` that have answered.
  std::vector<Member> collect_tokens(Membership& next) const;
  Status propose_until_committed(const Membership& next,
                                 const std::vector<Member>& answering_voters);

  Config config_;
  std::unique_ptr<AdminClient> client_;
  Membership membership_;
  bool has_verified_histories_ = false;
};

}  // namespace cidrel
