#pragma once

#include <cerrno>
#include <string>
#include <vector>

#include "bench/blocking_client.h"

namespace cidrel {

// The error number of a proxy's refusal that only an operator can end, such as WRONGPASS.
inline constexpr int kRefusalErrorNumber = EACCES;

struct ProxySurvey {
  std::vector<bench::BlockingClient> clients;  // Connected; never empty.
  size_t listed_count = 0;                     // Of all proxies, with those that do not answer.
  size_t clock_count = 0;                      // Of the `clients` whose proxy reports its time.
  // One text for each proxy whose wall clock is far from the local one.
  std::vector<std::string> contradictions;
  // At most 0. The local wall time plus this is not ahead of any proxy's. Those that
  // contradict it do not count if is_clock_confirmed().
  Duration clock_correction{};

  size_t count_agreeing_proxies() const { return clock_count - contradictions.size(); }
  bool is_clock_confirmed() const { return 2 * count_agreeing_proxies() > listed_count; }
  std::string describe_contradictions() const;
};

// Reads the files of `options`, resolves each proxy's name, connects, and compares its wall clock
// with the local one. It keeps the proxies of `cluster_id`, and sets that if it is empty. The
// cluster is then that of the configuration file, or without one the first to answer.
//
// Fails with EXDEV if all belong to another cluster, and with kRefusalErrorNumber if `options` are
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
