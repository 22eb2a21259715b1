#include "proxy/connection_commands.h"

#include <algorithm>

#include "base/audit_log.h"
#include "proxy/password_hash.h"
#include "proxy/peer_host.h"
#include "state/client_words.h"

namespace cidrel {
namespace {

constexpr std::string_view kDefaultUser = "default";
constexpr size_t kMaxClientNameBytes = 256;

std::string_view get_role_name(UserRole role) { return kRoleNames[static_cast<size_t>(role)]; }

Status check_client_name(ByteView name) {
  const auto is_visible = [](char character) { return character > ' ' && character <= '~'; };
  if (name.size() <= kMaxClientNameBytes && std::ranges::all_of(name, is_visible)) return {};
  return make_error("a client name has at most {} printable ASCII characters and no space, got {}",
                    kMaxClientNameBytes, quote_client_text(name));
}

void audit_command(const Connection& connection, std::string_view command_name,
                   std::string_view outcome, std::string detail = {}) {
  log_audit_event({outcome == "ok" ? "audit_admin_command" : "audit_command_refused", outcome,
                   connection.user ? connection.user->config.name : "", connection.peer_address,
                   std::string(command_name), std::move(detail)});
}

void audit_login(const Connection& connection, std::string user_name, std::string_view outcome) {
  log_audit_event({"audit_login", outcome, std::move(user_name), connection.peer_address, "AUTH"});
}

void write_hello_reply(const Connection& connection, RespWriter& writer) {
  writer.write_map_header(7);
  writer.write_field("server", "cidrel");
  writer.write_field("version", CIDREL_VERSION);
  writer.write_bulk_string("proto");
  writer.write_integer(static_cast<int64_t>(connection.format.version));
  writer.write_bulk_string("id");
  writer.write_integer(static_cast<int64_t>(connection.client_id));
  writer.write_field("mode", "standalone");
  writer.write_field("role", "master");
  writer.write_bulk_string("modules");
  writer.write_array_header(0);
}

}  // namespace

ConnectionCommands::ConnectionCommands(const ProxyIdentity& identity, const CommandCatalog& catalog,
                                       ConnectionTable& connections, Authenticator& authenticator,
                                       SlowLog& slow_log,
                                       std::function<ProxyStatus()> status_source)
    : identity_(identity),
      catalog_(catalog),
      connections_(connections),
      authenticator_(authenticator),
      slow_log_(slow_log),
      status_source_(std::move(status_source)) {}

bool ConnectionCommands::authorize(const Connection& connection, UserRole role,
                                   std::string_view command_name, RespWriter& writer) const {
  const User* user = connection.user.get();
  if (user == nullptr && !authenticator_.has_users()) return true;
  if (user == nullptr || user->is_revoked) {
    audit_command(connection, command_name, "NOAUTH");
    writer.write_error("NOAUTH", "Authentication required.");
    return false;
  }
  if (user->config.role >= role) return true;
  audit_command(connection, command_name, "NOPERM");
  writer.write_error(
      "NOPERM", fmt::format("user {} has the role {}, but {} needs the role {}",
                            quote_client_text(user->config.name), get_role_name(user->config.role),
                            command_name, get_role_name(role)));
  return false;
}

Status ConnectionCommands::run_command(LocalCommand command, Connection& connection,
                                       std::span<const ByteView> words, RespWriter& writer) {
  switch (command) {
    case LocalCommand::kPing:
    case LocalCommand::kEcho:
      words.empty() ? writer.write_simple_string("PONG") : writer.write_bulk_string(words[0]);
      return {};
    case LocalCommand::kHello:
      return run_hello(connection, words, writer);
    case LocalCommand::kAuth:
      return run_auth(connection, words, writer);
    case LocalCommand::kQuit:
      connections_.stop_accepting(connection);
      writer.write_simple_string("OK");
      return {};
    case LocalCommand::kSelect:
      if (words[0] != "0") {
        return make_error("DB index is out of range: expected 0, got {}",
                          quote_client_text(words[0]));
      }
      writer.write_simple_string("OK");
      return {};
    case LocalCommand::kClient:
      return run_client(connection, words, writer);
    case LocalCommand::kInfo:
      write_info(writer);
      return {};
    case LocalCommand::kSlowLog:
      return run_slow_log(connection, words, writer);
    case LocalCommand::kMulti:
      connection.is_in_transaction = true;
      writer.write_simple_string("OK");
      return {};
    case LocalCommand::kExec:
      if (!std::exchange(connection.is_in_transaction, false))
        return make_error("EXEC without MULTI");
      writer.write_error("EXECABORT",
                         "transactions are not supported; this attempt executed no command");
      return {};
    case LocalCommand::kDiscard:
      if (!std::exchange(connection.is_in_transaction, false))
        return make_error("DISCARD without MULTI");
      writer.write_simple_string("OK");
      return {};
    case LocalCommand::kCommand:
      return catalog_.write_command_reply(words, writer);
    case LocalCommand::kLogRead:
      break;
  }
  abort_on_broken_invariant(__FILE__, __LINE__, "command is a connection command");
}

bool ConnectionCommands::authenticate(Connection& connection, ByteView name, ByteView password,
                                      RespWriter& writer) {
  const PasswordCheck check = std::exchange(connection.password_check, PasswordCheck::kNone);
  const ByteView host = get_peer_host(connection.peer_address);
  if (!authenticator_.has_users()) {
    if (name == kDefaultUser) return true;
  } else if (check == PasswordCheck::kRejected || password.size() > kMaxPasswordBytes) {
    // No lookup is needed.
  } else if (auto user = check == PasswordCheck::kAccepted
                             ? authenticator_.find_verified_user(name, password)
                             : authenticator_.look_up_password(name, password, host)) {
    connection.user = std::move(user);
    audit_login(connection, authenticator_.get_audited_name(name, password), "ok");
    return true;
  } else {
    connection.password_check = PasswordCheck::kRunning;
    authenticator_.start_attempt(connection.id, name, password, host);
    return false;
  }
  audit_login(connection, authenticator_.get_audited_name(name, password), "WRONGPASS");
  writer.write_error("WRONGPASS", "invalid username-password pair or user is disabled.");
  return false;
}

Status ConnectionCommands::run_auth(Connection& connection, std::span<const ByteView> words,
                                    RespWriter& writer) {
  if (words.size() == 1 && !authenticator_.has_users()) {
    // Redis clients recognize this text.
    return make_error(
        "AUTH <password> called without any password configured for the default user. Are you "
        "sure your configuration is correct?");
  }
  if (authenticate(connection, words.size() == 1 ? kDefaultUser : words[0], words.back(), writer)) {
    writer.write_simple_string("OK");
  }
  return {};
}

Status ConnectionCommands::run_hello(Connection& connection, std::span<const ByteView> words,
                                     RespWriter& writer) {
  if (!words.empty() && words[0] != "2" && words[0] != "3") {
    // No word is quoted here or below, because a misplaced one may be a password.
    writer.write_error("NOPROTO", "unsupported protocol version: expected 2 or 3");
    return {};
  }
  std::span<const ByteView> credentials;
  std::optional<ByteView> client_name;
  for (size_t index = 1; index < words.size();) {
    if (matches_keyword(words[index], "AUTH") && index + 2 < words.size()) {
      credentials = words.subspan(index + 1, 2);
      index += 3;
    } else if (matches_keyword(words[index], "SETNAME") && index + 1 < words.size()) {
      client_name = words[index + 1];
      CIDREL_RETURN_IF_ERROR(check_client_name(*client_name));
      index += 2;
    } else {
      return make_error(
          "syntax error at argument {}; usage: HELLO [protover [AUTH username password] "
          "[SETNAME clientname]]",
          index + 1);
    }
  }
  if (credentials.empty() ? !authorize(connection, UserRole::kRead, "HELLO", writer)
                          : !authenticate(connection, credentials[0], credentials[1], writer)) {
    return {};
  }
  if (client_name) connection.client_name = *client_name;
  if (!words.empty()) {
    connection.format.version = words[0] == "3" ? RespVersion::kResp3 : RespVersion::kResp2;
  }
  writer.set_version(connection.format.version);
  write_hello_reply(connection, writer);
  return {};
}

Status ConnectionCommands::run_client(Connection& connection, std::span<const ByteView> words,
                                      RespWriter& writer) {
  const auto is_subcommand = [&](std::string_view keyword, size_t argument_count) {
    return matches_keyword(words[0], keyword) && words.size() == 1 + argument_count;
  };
  if (is_subcommand("SETNAME", 1)) {
    CIDREL_RETURN_IF_ERROR(check_client_name(words[1]));
    connection.client_name = words[1];
    writer.write_simple_string("OK");
  } else if (is_subcommand("GETNAME", 0)) {
    connection.client_name.empty() ? writer.write_null()
                                   : writer.write_bulk_string(connection.client_name);
  } else if (is_subcommand("SETINFO", 2)) {
    writer.write_simple_string("OK");
  } else if (is_subcommand("NUMBERS", 1) &&
             (matches_keyword(words[1], "STRING") || matches_keyword(words[1], "INTEGER"))) {
    connection.format.has_string_numbers = matches_keyword(words[1], "STRING");
    writer.write_simple_string("OK");
  } else if (is_subcommand("ID", 0)) {
    writer.write_integer(static_cast<int64_t>(connection.client_id));
  } else if (is_subcommand("LIST", 0)) {
    if (authorize(connection, UserRole::kAdmin, "CLIENT LIST", writer) &&
        connections_.acquire_scan_permit(connection)) {
      audit_command(connection, "CLIENT LIST", "ok");
      write_client_list(writer);
    }
  } else if (is_subcommand("KILL", 2) && matches_keyword(words[1], "ID")) {
    if (authorize(connection, UserRole::kAdmin, "CLIENT KILL", writer) &&
        connections_.acquire_scan_permit(connection)) {
      return kill_client(connection, words[2], writer);
    }
  } else {
    return make_error(
        "unknown subcommand or wrong number of arguments for CLIENT {}; expected SETNAME name, "
        "GETNAME, SETINFO key value, NUMBERS STRING|INTEGER, ID, LIST or KILL ID id",
        quote_client_text(words[0]));
  }
  return {};
}

Status ConnectionCommands::run_slow_log(Connection& connection, std::span<const ByteView> words,
                                        RespWriter& writer) {
  if (!authorize(connection, UserRole::kAdmin, "SLOWLOG", writer)) return {};
  CIDREL_RETURN_IF_ERROR(slow_log_.run_command(words, writer));
  if (matches_keyword(words[0], "RESET")) audit_command(connection, "SLOWLOG RESET", "ok");
  return {};
}

void ConnectionCommands::write_client_list(RespWriter& writer) const {
  std::string text;
  connections_.visit_connections([&](const Connection& connection) {
    fmt::format_to(std::back_inserter(text),
                   "id={} addr={} name={} user={} resp={} pending={} qbuf={} omem={}\n",
                   connection.client_id, connection.peer_address, connection.client_name,
                   connection.user ? connection.user->config.name : "",
                   static_cast<int>(connection.format.version), connection.request_count,
                   connection.input.size(), connection.output_bytes);
  });
  writer.write_bulk_string(text);
}

Status ConnectionCommands::kill_client(Connection& caller, ByteView client_id, RespWriter& writer) {
  CIDREL_ASSIGN_OR_RETURN(const uint64_t id, parse_number("id", client_id, 1, kMaxInteger));
  int64_t killed_count = 0;
  connections_.visit_connections([&](Connection& connection) {
    if (connection.client_id != id || &connection == &caller) return;
    connections_.abort_connection(connection);
    ++killed_count;
  });
  audit_command(caller, "CLIENT KILL", "ok",
                fmt::format("closed {} connections with ID {}", killed_count, id));
  writer.write_integer(killed_count);
  return {};
}

void ConnectionCommands::write_info(RespWriter& writer) const {
  const ProxyStatus status = status_source_();
  // Redis clients read redis_version, to choose their handshake, wait until `loading` is 0, and
  // send writes to a `role` of master.
  writer.write_bulk_string(fmt::format(
      "# Server\r\ncidrel_version:{}\r\nredis_version:7.0.0\r\nredis_mode:standalone\r\n"
      "node_name:{}\r\ncluster_id:{}\r\nlog_id:{}\r\nloading:0\r\nready:{:d}\r\n"
      "server_time_usec:{}\r\n\r\n"
      "# Clients\r\nconnected_clients:{}\r\n\r\n"
      "# Replication\r\nrole:master\r\n\r\n"
      "# Stats\r\nfast_commits:{}\r\nslow_commits:{}\r\n",
      CIDREL_VERSION, identity_.name, identity_.cluster_id, status.log_id, status.is_ready,
      status.wall_time_us, status.connection_count, status.fast_commits, status.slow_commits));
}

}  // namespace cidrel
