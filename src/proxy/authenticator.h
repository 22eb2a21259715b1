#pragma once

#include <array>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>

#include "base/bytes.h"
#include "base/task_runner.h"
#include "config/config.h"
#include "proxy/connection_id.h"

namespace cidrel {

// Shared by the connections that authenticated as this user, so that a reload reaches them all.
struct User {
  UserConfig config;
  bool is_revoked = false;
  // A fast hash of the password, salted with `config.password_hash`, once the slow one has matched.
  std::optional<std::array<uint8_t, 32>> verified_digest;
};

// Checks passwords without blocking (journal/client-authentication.md).
//
// The slow hash runs on a background thread, once for a user's correct password and once for every
// wrong one. It serves user names round-robin, and the distinct passwords of one name round-robin,
// so any number of clients with the same wrong password delay a login by one hash.
class Authenticator {
 public:
  // With `is_match`, find_verified_user() now succeeds for the attempt's name and password.
  using ResultHandler = std::function<void(ConnectionId, bool is_match)>;

  Authenticator(TaskRunnerFactory& runner_factory, ResultHandler result_handler);

  void replace_users(const std::vector<UserConfig>& users);
  bool has_users() const { return !users_.empty(); }

  // Returns the user if `password` has been verified before, and otherwise null.
  std::shared_ptr<const User> find_verified_user(ByteView name, ByteView password) const;
  // Calls the result handler later. Requires has_users(), and at most one attempt per connection.
  void start_attempt(ConnectionId connection, ByteView name, ByteView password);
  void cancel_attempt(ConnectionId connection);

 private:
  // The user name, or "" for every unknown one, and a fast hash of the password.
  using Credentials = std::pair<std::string, std::array<uint8_t, 32>>;
  // The attempts with equal Credentials.
  struct AttemptGroup {
    Bytes password;
    uint64_t sequence = 0;                // Of its entry in `queue_`.
    std::list<ConnectionId> connections;  // The oldest first; never empty.
  };
  struct Attempt {
    Credentials credentials;
    std::list<ConnectionId>::iterator group_entry;
  };

  // Moves `group` behind the other groups of its user name.
  void enqueue_group(const Credentials& credentials, AttemptGroup& group);
  void verify_next_attempt();
  void finish_verification(const Credentials& credentials, const std::shared_ptr<User>& user,
                           ByteView password, bool is_match);

  TaskRunnerFactory& runner_factory_;
  ResultHandler result_handler_;
  std::map<std::string, std::shared_ptr<User>, std::less<>> users_;
  std::map<Credentials, AttemptGroup> groups_;
  std::map<std::pair<std::string, uint64_t>, Credentials> queue_;  // By user name and sequence.
  std::map<ConnectionId, Attempt> attempts_;
  uint64_t last_sequence_ = 0;
  std::string last_verified_name_;
  bool is_verifying_ = false;
  std::unique_ptr<TaskRunner> runner_;  // Created for the first attempt.
};

}  // namespace cidrel
