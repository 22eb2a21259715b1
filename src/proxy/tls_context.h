#pragma once

#include <openssl/types.h>

#include <memory>

#include "base/result.h"
#include "config/proxy_options.h"

namespace cidrel {

// A certificate, its key and the client authorities. Each TLS session keeps its context alive.
using TlsContext = std::shared_ptr<SSL_CTX>;

// Reads the files that `options` names. Returns null if it names none.
Result<TlsContext> load_tls_context(const ProxyOptions& options);

// Fails if the certificate of `context`, each certificate of its issuer in the chain, or each
// client authority is outside its validity period. A certificate that `current_context` already
// serves passes, and so does an unchanged set of authorities. Either context may be null.
Status check_certificate_validity(const TlsContext& context, const TlsContext& current_context);

}  // namespace cidrel
