#include "proxy/authenticator.h"

#include <sodium.h>

#include "base/background_task.h"
#include "proxy/password_hash.h"

namespace cidrel {
namespace {

std::array<uint8_t, 32> compute_digest(ByteView salt, ByteView password) {
  const Bytes input = Bytes(salt).append(password);
  std::array<uint8_t, 32> digest{};
  crypto_generichash(digest.data(), digest.size(), reinterpret_cast<const uint8_t*>(input.data()),
                     input.size(), nullptr, 0);
  return digest;
}

}  // namespace

Authenticator::Authenticator(TaskRunnerFactory& runner_factory, ResultHandler result_handler)
    : runner_factory_(runner_factory), result_handler_(std::move(result_handler)) {}

void Authenticator::replace_users(const std::vector<UserConfig>& users) {
  const auto old_users = std::exchange(users_, {});
  for (const auto& [name, user] : old_users) user->is_revoked = true;
  for (const UserConfig& config : users) {
    const auto old = old_users.find(config.name);
    const bool is_kept =
        old != old_users.end() && old->second->config.password_hash == config.password_hash;
    const auto user = is_kept ? old->second : std::make_shared<User>();
    user->config = config;
    user->is_revoked = false;
    users_[config.name] = user;
  }
}

std::shared_ptr<const User> Authenticator::find_verified_user(ByteView name,
                                                              ByteView password) const {
  const auto entry = users_.find(name);
  if (entry == users_.end() || !entry->second->verified_digest) return nullptr;
  const auto digest = compute_digest(entry->second->config.password_hash, password);
  const bool is_match =
      sodium_memcmp(digest.data(), entry->second->verified_digest->data(), digest.size()) == 0;
  return is_match ? entry->second : nullptr;
}

void Authenticator::start_attempt(ConnectionId connection, ByteView name, ByteView password) {
  const Credentials credentials(users_.contains(name) ? name : "", compute_digest(name, password));
  AttemptGroup& group = groups_[credentials];
  if (group.connections.empty()) {
    group.password = password;
    enqueue_group(credentials, group);
  }
  attempts_[connection] = {credentials,
                           group.connections.insert(group.connections.end(), connection)};
  verify_next_attempt();
}

void Authenticator::cancel_attempt(ConnectionId connection) {
  const auto node = attempts_.extract(connection);
  if (!node) return;
  const auto& [credentials, group_entry] = node.mapped();
  AttemptGroup& group = groups_.at(credentials);
  group.connections.erase(group_entry);
  if (!group.connections.empty()) return;
  queue_.erase({credentials.first, group.sequence});
  groups_.erase(credentials);
}

void Authenticator::enqueue_group(const Credentials& credentials, AttemptGroup& group) {
  queue_.erase({credentials.first, group.sequence});
  group.sequence = ++last_sequence_;
  queue_[{credentials.first, group.sequence}] = credentials;
}

void Authenticator::verify_next_attempt() {
  if (is_verifying_ || queue_.empty()) return;
  auto next = queue_.upper_bound({last_verified_name_, UINT64_MAX});
  if (next == queue_.end()) next = queue_.begin();
  const Credentials credentials = next->second;
  const Bytes password = groups_.at(credentials).password;
  last_verified_name_ = credentials.first;

  // An unknown name is checked against some other hash, so that it fails as slowly as a known one.
  const auto entry = users_.find(credentials.first);
  const std::shared_ptr<User> user = entry == users_.end() ? nullptr : entry->second;
  const std::string hash = user          ? user->config.password_hash
                           : has_users() ? users_.begin()->second->config.password_hash
                                         : "";
  if (!runner_) runner_ = runner_factory_.create_runner("password", TaskPriority::kBackground);
  is_verifying_ = true;
  submit_with_result(
      *runner_, [=] { return verify_password(hash, password); },
      [=, this](bool is_match) { finish_verification(credentials, user, password, is_match); });
}

void Authenticator::finish_verification(const Credentials& credentials,
                                        const std::shared_ptr<User>& user, ByteView password,
                                        bool is_match) {
  std::vector<ConnectionId> connections;
  const bool is_accepted = user && is_match;
  const auto group = groups_.find(credentials);
  if (user && user->is_revoked) {
    // A reload overtook the attempt. It stays queued, and is checked against the new hash.
  } else if (is_accepted) {
    user->verified_digest = compute_digest(user->config.password_hash, password);
    if (group != groups_.end()) {
      connections.assign(group->second.connections.begin(), group->second.connections.end());
    }
  } else if (group != groups_.end()) {
    // One refusal for each hash limits the rate at which these clients reconnect.
    connections.push_back(group->second.connections.front());
    enqueue_group(credentials, group->second);
  }
  for (const ConnectionId connection : connections) {
    cancel_attempt(connection);
    result_handler_(connection, is_accepted);
  }
  is_verifying_ = false;
  verify_next_attempt();
}

}  // namespace cidrel
