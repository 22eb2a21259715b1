#include "proxy/authenticator.h"

#include <sodium.h>

#include <algorithm>

#include "base/audit_log.h"
#include "base/background_task.h"
#include "proxy/password_hash.h"

namespace cidrel {
namespace {

// At this number, the lookups of every host are suspended.
constexpr size_t kMaxSuspensionCount = 16384;
constexpr size_t kMaxMismatchedDigestCount = 16;

std::array<uint8_t, 32> compute_digest(ByteView salt, ByteView password) {
  const Bytes input = Bytes(salt).append(password);
  std::array<uint8_t, 32> digest{};
  crypto_generichash(digest.data(), digest.size(), reinterpret_cast<const uint8_t*>(input.data()),
                     input.size(), nullptr, 0);
  return digest;
}

void audit_user_change(const UserConfig& user, std::string action) {
  log_audit_event({"audit_user_change", "ok", user.name, "", std::move(action),
                   "role " + std::string(kRoleNames[static_cast<size_t>(user.role)])});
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
    if (!is_kept)
      audit_user_change(config, old == old_users.end() ? "add_user" : "change_password");
    if (old != old_users.end() && old->second->config.role != config.role)
      audit_user_change(config, "change_role");
    const auto user = is_kept ? old->second : std::make_shared<User>();
    user->config = config;
    user->is_revoked = false;
    users_[config.name] = user;
  }
  for (const auto& [name, user] : old_users) {
    if (!users_.contains(name)) audit_user_change(user->config, "remove_user");
  }
}

std::string Authenticator::get_audited_name(ByteView name, ByteView password) const {
  if (password.empty() && !users_.contains(name)) return "";
  return std::string(name.substr(0, kMaxAuditedNameBytes));
}

std::string Authenticator::get_attempted_user(ConnectionId connection) const {
  const auto attempt = attempts_.find(connection);
  return attempt == attempts_.end() ? "" : attempt->second.user_name;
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

std::shared_ptr<const User> Authenticator::look_up_password(ByteView name, ByteView password,
                                                            ByteView host) {
  const auto entry = users_.find(name);
  if (entry == users_.end() || !entry->second->verified_digest) return nullptr;
  const NameAndHost key(name, host);
  if (suspensions_.contains(key) || suspensions_.size() >= kMaxSuspensionCount) return nullptr;
  if (auto user = find_verified_user(name, password)) return user;

  // A repeated miss reveals nothing, so clients with an outdated password suspend no lookups.
  auto& digests = entry->second->mismatched_digests;
  const auto digest = compute_digest(entry->second->config.password_hash, password);
  if (std::ranges::count(digests, digest) > 0) return nullptr;
  if (digests.size() == kMaxMismatchedDigestCount) digests.pop_front();
  digests.push_back(digest);
  suspensions_.insert(key);
  suspension_queue_.push_back(key);
  return nullptr;
}

void Authenticator::start_attempt(ConnectionId connection, ByteView name, ByteView password,
                                  ByteView host) {
  const AttemptQueueId queue_id{std::string(users_.contains(name) ? name : "")};
  add_attempt(connection, {queue_id, compute_digest(name, password)}, password, std::string(host),
              get_audited_name(name, password));
  verify_next_attempt();
}

void Authenticator::demote_attempt(ConnectionId connection) {
  const auto attempt = attempts_.find(connection);
  if (attempt == attempts_.end() || attempt->second.credentials.first.is_demoted) return;
  Credentials credentials = attempt->second.credentials;
  const Bytes password = groups_.at(credentials).password;
  const std::string host = groups_.at(credentials).host;
  std::string user_name = std::move(attempt->second.user_name);
  cancel_attempt(connection);
  credentials.first.is_demoted = true;
  add_attempt(connection, credentials, password, host, std::move(user_name));
}

void Authenticator::add_attempt(ConnectionId connection, const Credentials& credentials,
                                ByteView password, const std::string& host, std::string user_name) {
  AttemptGroup& group = groups_[credentials];
  const bool is_new = group.connections.empty();
  const uint64_t round = compute_round(credentials.first, host);
  // A group must not keep its clients behind the other passwords of its first client's host.
  if (is_new || (host != group.host && round < std::get<1>(group.queue_key))) {
    if (!is_new) dequeue_group(group);
    group.password = password;
    group.host = host;
    enqueue_group(credentials, group, round);
  }
  attempts_[connection] = {credentials,
                           group.connections.insert(group.connections.end(), connection),
                           std::move(user_name)};
}

void Authenticator::cancel_attempt(ConnectionId connection) {
  const auto node = attempts_.extract(connection);
  if (!node) return;
  const auto& [credentials, group_entry, user_name] = node.mapped();
  AttemptGroup& group = groups_.at(credentials);
  group.connections.erase(group_entry);
  if (!group.connections.empty()) return;
  dequeue_group(group);
  groups_.erase(credentials);
}

uint64_t Authenticator::compute_round(const AttemptQueueId& queue_id,
                                      const std::string& host) const {
  const auto first = queue_.lower_bound({queue_id, 0, 0});
  if (first == queue_.end() || first->second.first != queue_id) return 0;
  const auto count = group_counts_.find({queue_id, host});
  // Nothing joins the current round, so it ends.
  return std::get<1>(first->first) + 1 + (count == group_counts_.end() ? 0 : count->second);
}

void Authenticator::enqueue_group(const Credentials& credentials, AttemptGroup& group,
                                  uint64_t round) {
  group.queue_key = {credentials.first, round, ++last_sequence_};
  queue_[group.queue_key] = credentials;
  ++group_counts_[{credentials.first, group.host}];
}

void Authenticator::dequeue_group(const AttemptGroup& group) {
  queue_.erase(group.queue_key);
  const auto count = group_counts_.find({std::get<0>(group.queue_key), group.host});
  if (--count->second == 0) group_counts_.erase(count);
}

void Authenticator::verify_next_attempt() {
  if (is_verifying_ || (queue_.empty() && suspension_queue_.empty())) return;
  // Without an attempt, the hash only ends a suspension; no group has these credentials.
  Credentials credentials;
  Bytes password;
  if (!queue_.empty()) {
    auto next = queue_.upper_bound({last_queue_id_, UINT64_MAX, UINT64_MAX});
    if (next == queue_.end()) next = queue_.begin();
    credentials = next->second;
    password = groups_.at(credentials).password;
    last_queue_id_ = credentials.first;
  }

  // An unknown name is checked against some other hash, so that it fails as slowly as a known one.
  const auto entry = users_.find(credentials.first.name);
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
  if (!suspension_queue_.empty()) {
    suspensions_.erase(suspension_queue_.front());
    suspension_queue_.pop_front();
  }
  // The attempts may have been demoted during the hash.
  auto group = groups_.find(credentials);
  if (group == groups_.end())
    group = groups_.find({{credentials.first.name, true}, credentials.second});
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
    const uint64_t round = compute_round(group->first.first, group->second.host);
    dequeue_group(group->second);
    enqueue_group(group->first, group->second, round);
  }
  for (const ConnectionId connection : connections) {
    cancel_attempt(connection);
    result_handler_(connection, is_accepted);
  }
  is_verifying_ = false;
  verify_next_attempt();
}

}  // namespace cidrel
