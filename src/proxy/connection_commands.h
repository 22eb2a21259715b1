#pragma once

#include <functional>
#include <span>

#include "proxy/authenticator.h"
#include "proxy/command_catalog.h"
#include "proxy/connection_table.h"
#include "proxy/proxy_core.h"
#include "proxy/slow_log.h"

namespace cidrel {

// Runs the commands that concern only the connection or the proxy, and decides who may run what.
class ConnectionCommands {
 public:
  ConnectionCommands(const ProxyIdentity& identity, const CommandCatalog& catalog,
                     ConnectionTable& connections, Authenticator& authenticator, SlowLog& slow_log,
                     std::function<ProxyStatus()> status_source);

  // Returns false, after writing NOAUTH or NOPERM, unless the connection's user has `role`.
  bool authorize(const Connection& connection, UserRole role, std::string_view command_name,
                 RespWriter& writer) const;

  // `words` follow the name, and their number has been checked. An Error is to be sent as ERR. If
  // the connection is_command_deferred() afterwards, nothing was written, and the command must be
  // run again when that ends.
  Status run_command(LocalCommand command, Connection& connection, std::span<const ByteView> words,
                     RespWriter& writer);

 private:
  Status run_auth(Connection& connection, std::span<const ByteView> words, RespWriter& writer);
  Status run_hello(Connection& connection, std::span<const ByteView> words, RespWriter& writer);
  Status run_client(Connection& connection, std::span<const ByteView> words, RespWriter& writer);
  Status run_slow_log(Connection& connection, std::span<const ByteView> words, RespWriter& writer);
  void write_client_list(RespWriter& writer) const;
  Status kill_client(Connection& caller, ByteView client_id, RespWriter& writer);
  void write_info(RespWriter& writer) const;
  // Returns false after writing WRONGPASS, or after starting a password check.
  bool authenticate(Connection& connection, ByteView name, ByteView password, RespWriter& writer);

  const ProxyIdentity identity_;
  const CommandCatalog& catalog_;
  ConnectionTable& connections_;
  Authenticator& authenticator_;
  SlowLog& slow_log_;
  std::function<ProxyStatus()> status_source_;
};

}  // namespace cidrel
