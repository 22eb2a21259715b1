#pragma once

#include <cerrno>
#include <string>
#include <vector>

#include "bench/blocking_client.h"

namespace cidrel {

// The error number of a proxy's refusal that only an operator can end, such as WRONGPASS.
inline constexpr int kRefusalErrorNumber = EACCES;
// The error number if the local wall clock must not be used.
inline constexpr int kWrongClockErrorNumber = ETIME;

struct ProxySurvey {
  std::vector<bench::BlockingClient> clients;  // Connected; never empty.
  // At most 0. The local wall time plus this is not known to be ahead of any of those proxies.
  Duration clock_correction{};
};

// Reads the files of `options`, resolves each proxy's name, connects, and compares its wall clock
// with the local one. It keeps the proxies of `cluster_id` whose clocks agree, and sets
// `cluster_id` if that is empty.
//
// Fails with kWrongClockErrorNumber if most of the proxies that answer contradict the local clock,
// with EXDEV if all belong to another cluster, and with kRefusalErrorNumber if `options` are
// invalid or all refuse the login.
Result<ProxySurvey> survey_proxies(const bench::ClientOptions& options, std::string& cluster_id);

// Sends `pipeline` once, and returns its `reply_count` replies. An error reply is an Error, with
// ENOSPC for NOSPACE, and with kRefusalErrorNumber unless a retry may succeed. No Error quotes
// `pipeline`.
Result<ByteView> call_proxy(bench::BlockingClient& client, ByteView pipeline, size_t reply_count,
                            Duration timeout);

// Joins the messages of `errors`, which is not empty. It has an error number only if all have it.
Error combine_errors(const std::vector<Error>& errors);

}  // namespace cidrel
