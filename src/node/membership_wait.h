#pragma once

#include <cerrno>
#include <string>

#include "config/config.h"
#include "net/socket_address.h"
#include "protocol/types/membership.h"

namespace cidrel {

// The error_number with which a waiting replica refuses calls. A loading one uses EBUSY.
inline constexpr int kMembershipWaitError = EALREADY;

// Whether a call has failed because the replica is in wait_for_membership().
bool indicates_membership_wait(const Error& error);

// Blocks until the replica `name` is a member: of what its peers answer or offer, or else of
// `fallback`. Meanwhile it refuses other calls at `address`, and rereads its files into `config`.
// Fails if the signalfd `signal_descriptor` delivers a signal other than SIGHUP.
Result<Membership> wait_for_membership(Config& config, const std::string& name,
                                       const Membership& fallback, const SocketAddress& address,
                                       int signal_descriptor);

}  // namespace cidrel
