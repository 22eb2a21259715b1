#pragma once

#include <array>
#include <deque>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <tuple>

#include "base/bytes.h"
#include "base/task_runner.h"
#include "config/config.h"
#include "proxy/connection_id.h"

namespace cidrel {

inline constexpr size_t kMaxAuditedNameBytes = 128;

// Shared by the connections that authenticated as this user, so that a reload reaches them all.
struct User {
  UserConfig config;
  bool is_revoked = false;
  // A fast hash of the password, salted with `config.password_hash`, once the slow one has matched.
  std::optional<std::array<uint8_t, 32>> verified_digest;
  // Those of the latest distinct passwords that did not match `verified_digest`.
  std::deque<std::array<uint8_t, 32>> mismatched_digests;
};

// Names the login attempts that share a turn of the slow hash.
struct AttemptQueueId {
  std::string name;  // "" for every unknown user.
  bool is_demoted = false;
  auto operator<=>(const AttemptQueueId&) const = default;
};

// Checks passwords without blocking (journal/client-authentication.md).
//
// The slow hash runs on a background thread, once for a user's correct password and once for every
// wrong one. It serves user names round-robin, and the distinct passwords of one name in rounds, of
// which each client host gets an equal share. So any number of clients with the same wrong
// password, or on one other host, delay a login by one hash.
//
// A lookup in the cache of verified passwords tests a guess too. So a miss suspends the lookups of
// that host and user until a slow hash has been computed for it, even if its client has left.
class Authenticator {
 public:
  // With `is_match`, find_verified_user() now succeeds for the attempt's name and password.
  using ResultHandler = std::function<void(ConnectionId, bool is_match)>;

  Authenticator(TaskRunnerFactory& runner_factory, ResultHandler result_handler);

  void replace_users(const std::vector<UserConfig>& users);
  bool has_users() const { return !users_.empty(); }

  // Returns the user if `password` has been verified before, and otherwise null.
  std::shared_ptr<const User> find_verified_user(ByteView name, ByteView password) const;
  // The same for a new guess from `host`. Returns null while its lookups are suspended. After null,
  // the caller must start an attempt.
  std::shared_ptr<const User> look_up_password(ByteView name, ByteView password, ByteView host);
  // Calls the result handler later. Requires has_users(), and at most one attempt per connection.
  void start_attempt(ConnectionId connection, ByteView name, ByteView password, ByteView host = {});
  // The client has closed or half-closed. All such attempts of a name share one turn.
  void demote_attempt(ConnectionId connection);
  void cancel_attempt(ConnectionId connection);
  // `name` up to kMaxAuditedNameBytes. It is empty for an unknown name without a password, which
  // is how some clients send the password of `redis://PASSWORD@host`.
  std::string get_audited_name(ByteView name, ByteView password) const;
  // The attempt's audited name, or empty without an attempt.
  std::string get_attempted_user(ConnectionId connection) const;

 private:
  // The digest is a fast hash of the password.
  using Credentials = std::pair<AttemptQueueId, std::array<uint8_t, 32>>;
  using QueueKey =
      std::tuple<AttemptQueueId, uint64_t, uint64_t>;  // With a round and a sequence number.
  using NameAndHost = std::pair<std::string, std::string>;
  // The attempts with equal Credentials.
  struct AttemptGroup {
    Bytes password;
    std::string host;  // Of the attempt that has set `queue_key`.
    QueueKey queue_key;
    std::list<ConnectionId> connections;  // The oldest first; never empty.
  };
  struct Attempt {
    Credentials credentials;
    std::list<ConnectionId>::iterator group_entry;
    std::string user_name;
  };

  void add_attempt(ConnectionId connection, const Credentials& credentials, ByteView password,
                   const std::string& host, std::string user_name);
  // Follows the next round by the number of groups that `host` has in the queue.
  uint64_t compute_round(const AttemptQueueId& queue_id, const std::string& host) const;
  void enqueue_group(const Credentials& credentials, AttemptGroup& group, uint64_t round);
  void dequeue_group(const AttemptGroup& group);
  void verify_next_attempt();
  void finish_verification(const Credentials& credentials, const std::shared_ptr<User>& user,
                           ByteView password, bool is_match);

  TaskRunnerFactory& runner_factory_;
  ResultHandler result_handler_;
  std::map<std::string, std::shared_ptr<User>, std::less<>> users_;
  std::map<Credentials, AttemptGroup> groups_;
  std::map<QueueKey, Credentials> queue_;
  std::map<std::pair<AttemptQueueId, std::string>, uint64_t> group_counts_;  // By queue and host.
  std::set<NameAndHost> suspensions_;
  std::deque<NameAndHost> suspension_queue_;  // Each slow hash ends the oldest.
  std::map<ConnectionId, Attempt> attempts_;
  uint64_t last_sequence_ = 0;
  AttemptQueueId last_queue_id_;
  bool is_verifying_ = false;
  std::unique_ptr<TaskRunner> runner_;  // Created for the first attempt.
};

}  // namespace cidrel
