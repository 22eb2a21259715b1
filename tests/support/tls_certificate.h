#pragma once

#include <openssl/ssl.h>

#include <memory>

#include "base/assert.h"

namespace cidrel {

// Gives `context` a new Ed25519 key and a self-signed certificate without a name.
inline void install_self_signed_certificate(SSL_CTX* context) {
  const std::shared_ptr<EVP_PKEY> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"),
                                      EVP_PKEY_free);
  const std::shared_ptr<X509> certificate(X509_new(), X509_free);
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), 0);
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 0);
  X509_set_pubkey(certificate.get(), key.get());
  X509_sign(certificate.get(), key.get(), nullptr);
  CIDREL_ASSERT(SSL_CTX_use_certificate(context, certificate.get()) == 1 &&
                SSL_CTX_use_PrivateKey(context, key.get()) == 1);
}

}  // namespace cidrel
