#include "node/membership_wait.h"

#include <poll.h>
#include <sys/signalfd.h>
#include <unistd.h>

#include <csignal>
#include <mutex>

#include "base/logging.h"
#include "config/member_config.h"
#include "net/rpc_server.h"
#include "node/admin_client.h"
#include "node/membership_discovery.h"

namespace cidrel {
namespace {

constexpr Duration kAttemptInterval = 200ms;

// Accepts kOfferMembershipMethod, and refuses every other call with `reason`.
class OfferReceiver {
 public:
  Status start(const std::string& name, const std::string& reason, const SocketAddress& address,
               const KeyRing& key_ring) {
    CIDREL_ASSIGN_OR_RETURN(server_, RpcServer::create(address, key_ring));
    server_->set_caller_check([reason](std::string_view method, KeyScope scope, ByteView) {
      return method == kOfferMembershipMethod && scope == KeyScope::kCluster
                 ? Status()
                 : Status(Error{reason, kMembershipWaitError});
    });
    server_->register_admin_method(
        kOfferMembershipMethod, [this, name](ByteView request) -> Result<Bytes> {
          CIDREL_ASSIGN_OR_RETURN(Membership membership, decode_membership_offer(request, name));
          const std::lock_guard lock(mutex_);
          offer_ = std::move(membership);
          return Bytes();
        });
    server_->start();
    return {};
  }

  bool is_started() const { return server_ != nullptr; }
  void set_key_ring(const KeyRing& key_ring) { server_->set_key_ring(key_ring); }
  std::optional<Membership> take_offer() {
    const std::lock_guard lock(mutex_);
    return std::exchange(offer_, std::nullopt);
  }

 private:
  std::mutex mutex_;
  std::optional<Membership> offer_;
  std::unique_ptr<RpcServer> server_;
};

bool wait_for_stop_signal(int signal_descriptor) {
  pollfd signals{signal_descriptor, POLLIN, 0};
  ::poll(&signals, 1, kAttemptInterval / 1ms);
  signalfd_siginfo signal{};
  return read(signal_descriptor, &signal, sizeof(signal)) == sizeof(signal) &&
         signal.ssi_signo != SIGHUP;
}

// An operator may be editing the files, so `config` changes only if they are usable.
void reread_files(Config& config, OfferReceiver& receiver) {
  Result<Config> reloaded = load_config(config.path);
  if (!reloaded || reloaded->cluster_id != config.cluster_id) return;
  const Result<KeyRing> key_ring = load_cluster_key_ring(*reloaded, KeyScope::kCluster);
  if (!key_ring) return;
  config = *std::move(reloaded);
  receiver.set_key_ring(*key_ring);
}

}  // namespace

bool indicates_membership_wait(const Error& error) {
  // Release 0.4.0 uses EBUSY for both states, so only its text tells them apart.
  return error.error_number == kMembershipWaitError ||
         (error.error_number == EBUSY &&
          error.message.find("it waits for `cidrel member add") != std::string::npos);
}

Result<Membership> wait_for_membership(Config& config, const std::string& name,
                                       const Membership& fallback, const SocketAddress& address,
                                       int signal_descriptor) {
  CIDREL_ASSIGN_OR_RETURN(const KeyRing key_ring,
                          load_cluster_key_ring(config, KeyScope::kCluster));
  for (OfferReceiver receiver;; reread_files(config, receiver)) {
    const auto discovered = discover_at_start(add_member_tables(config, fallback), name);
    Membership membership = discovered && *discovered ? **discovered : fallback;
    if (auto offer = receiver.take_offer(); offer && !membership.find_member(name))
      membership = *std::move(offer);
    if (membership.find_member(name)) return membership;
    if (!receiver.is_started()) {
      const std::string reason = fmt::format(
          "{0} is not a member, or reaches none; it waits for `cidrel member add {0}`", name);
      log_event(LogLevel::kWarning, "not_a_member", "{}", reason);
      CIDREL_RETURN_IF_ERROR(receiver.start(name, reason, address, key_ring));
    }
    if (wait_for_stop_signal(signal_descriptor))
      return make_error("{} was stopped before it became a member", name);
  }
}

}  // namespace cidrel
