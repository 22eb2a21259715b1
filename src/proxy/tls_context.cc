#include "proxy/tls_context.h"

#include <openssl/ssl.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <functional>
#include <optional>
#include <vector>

#include "config/secrets.h"
#include "net/tcp_stream.h"
#include "net/tls_error.h"

namespace cidrel {
namespace {

Error make_file_error(std::string_view key, const std::string& path) {
  return make_error("cannot load {} {:?}: {}", key, path, take_tls_error());
}

using Certificates = std::vector<const X509*>;

// In the order of proxy.tls_certificate_file.
Certificates list_chain(const TlsContext& context) {
  if (!context) return {};
  Certificates certificates = {SSL_CTX_get0_certificate(context.get())};
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(context.get(), static_cast<void*>(&chain));
  for (int index = 0; index < sk_X509_num(chain); ++index) {
    certificates.push_back(sk_X509_value(chain, index));
  }
  return certificates;
}

// The store owns the certificates, and never drops one.
Certificates list_authorities(const TlsContext& context) {
  if (!context) return {};
  STACK_OF(X509)* stack = X509_STORE_get1_all_certs(SSL_CTX_get_cert_store(context.get()));
  Certificates certificates;
  while (X509* certificate = sk_X509_pop(stack)) {
    certificates.push_back(certificate);
    X509_free(certificate);
  }
  sk_X509_free(stack);
  return certificates;
}

bool is_same_certificate(const X509* first, const X509* second) {
  return X509_cmp(first, second) == 0;
}

std::optional<std::string_view> describe_invalidity(const X509* certificate) {
  if (X509_cmp_current_time(X509_get0_notAfter(certificate)) < 0) return "has expired";
  constexpr time_t kMaxIssuerClockSkewSeconds = 60;
  time_t latest_start = std::time(nullptr) + kMaxIssuerClockSkewSeconds;
  if (X509_cmp_time(X509_get0_notBefore(certificate), &latest_start) > 0) return "is not yet valid";
  return std::nullopt;
}

// Clients offer ECDSA signatures only for these curves.
bool has_unusable_curve(const X509* certificate) {
  const EVP_PKEY* key = X509_get0_pubkey(certificate);
  if (EVP_PKEY_is_a(key, "EC") != 1) return false;
  std::array<char, 64> name{};
  EVP_PKEY_get_group_name(key, name.data(), name.size(), nullptr);
  const int curve = OBJ_txt2nid(name.data());
  return curve != NID_X9_62_prime256v1 && curve != NID_secp384r1 && curve != NID_secp521r1;
}

// Follows the issuers from the first certificate of `chain`. Each needs one acceptable certificate.
Status check_issuers(const Certificates& chain,
                     const std::function<bool(const X509*)>& is_acceptable) {
  Certificates candidates(chain.begin() + 1, chain.end());
  for (const X509* subject = chain.front();;) {
    const X509_NAME* issuer_name = X509_get_issuer_name(subject);
    const auto issuers = std::ranges::stable_partition(candidates, [&](const X509* certificate) {
      return X509_NAME_cmp(X509_get_subject_name(certificate), issuer_name) != 0;
    });
    if (issuers.empty()) return {};
    if (const auto issuer = std::ranges::find_if(issuers, is_acceptable); issuer != issuers.end()) {
      subject = *issuer;
      candidates.erase(issuers.begin(), issuers.end());
      continue;
    }
    const std::string_view problem = describe_invalidity(issuers.front()).value_or("is invalid");
    if (subject == chain.front())
      return make_error("the issuer's certificate in proxy.tls_certificate_file {}", problem);
    // Only the clients' trust stores tell a needed certificate from a cross-signed root.
    std::array<char, 256> name{};
    X509_NAME_oneline(issuer_name, name.data(), name.size());
    return make_error(
        "the certificate of {:?} in proxy.tls_certificate_file {}; renew it, or remove it from "
        "the file if clients trust that authority directly",
        std::string_view(name.data()), problem);
  }
}

}  // namespace

Result<TlsContext> load_tls_context(const ProxyOptions& options) {
  const std::string& certificate_file = options.tls_certificate_file;
  const std::string& key_file = options.tls_key_file;
  const std::string& authority_file = options.tls_client_ca_file;
  if (certificate_file.empty() && key_file.empty() && authority_file.empty()) return TlsContext();
  if (certificate_file.empty() || key_file.empty()) {
    return make_error("client TLS needs both proxy.tls_certificate_file and proxy.tls_key_file");
  }

  TlsContext owner(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  SSL_CTX* context = owner.get();
  if (context == nullptr) return make_error("cannot create a TLS context: {}", take_tls_error());
  SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
  SSL_CTX_set_cipher_list(context, "ECDHE+AESGCM:ECDHE+CHACHA20");
  // RESP frames its own commands, so a missing close_notify cannot truncate one unnoticed.
  // Without resumption, every new connection is checked against the current authorities.
  SSL_CTX_set_options(context,
                      SSL_OP_NO_RENEGOTIATION | SSL_OP_IGNORE_UNEXPECTED_EOF | SSL_OP_NO_TICKET);
  // OpenSSL's order starts with AES-256-GCM, which is the cheapest in TlsRecordLayer.
  SSL_CTX_set_options(context, SSL_OP_CIPHER_SERVER_PREFERENCE | SSL_OP_PRIORITIZE_CHACHA);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  prepare_stream_context(context);
  // An encrypted key must fail, instead of prompting on the terminal.
  SSL_CTX_set_default_passwd_cb(context, [](char*, int, int, void*) { return 0; });

  if (SSL_CTX_use_certificate_chain_file(context, certificate_file.c_str()) != 1) {
    return make_file_error("proxy.tls_certificate_file", certificate_file);
  }
  if (SSL_CTX_use_PrivateKey_file(context, key_file.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context) != 1) {
    return make_file_error("proxy.tls_key_file", key_file);
  }
  CIDREL_RETURN_IF_ERROR(check_secret_mode(key_file));
  if (!authority_file.empty()) {
    if (SSL_CTX_load_verify_file(context, authority_file.c_str()) != 1) {
      return make_file_error("proxy.tls_client_ca_file", authority_file);
    }
    // An intermediate authority is trusted without its root, which would admit its siblings too.
    X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context), X509_V_FLAG_PARTIAL_CHAIN);
    SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  }
  return owner;
}

Status check_certificate_validity(const TlsContext& context, const TlsContext& current_context) {
  if (!context) return {};
  const Certificates chain = list_chain(context);
  const Certificates current_chain = list_chain(current_context);
  const auto is_acceptable = [&](const X509* certificate) {
    return !describe_invalidity(certificate) ||
           std::ranges::any_of(current_chain, std::bind_front(is_same_certificate, certificate));
  };
  if (!is_acceptable(chain.front())) {
    return make_error("the certificate in proxy.tls_certificate_file {}",
                      describe_invalidity(chain.front()).value_or("is invalid"));
  }
  const bool is_new =
      current_chain.empty() || !is_same_certificate(chain.front(), current_chain.front());
  if (is_new && has_unusable_curve(chain.front()))
    return make_error("the curve of proxy.tls_key_file must be P-256, P-384 or P-521");
  CIDREL_RETURN_IF_ERROR(check_issuers(chain, is_acceptable));
  // A bundle may keep expired authorities beside a valid one.
  const Certificates authorities = list_authorities(context);
  const auto is_valid = [](const X509* certificate) { return !describe_invalidity(certificate); };
  if (authorities.empty() || std::ranges::any_of(authorities, is_valid) ||
      std::ranges::is_permutation(authorities, list_authorities(current_context),
                                  is_same_certificate)) {
    return {};
  }
  return make_error("each certificate in proxy.tls_client_ca_file has expired or is not yet valid");
}

}  // namespace cidrel
