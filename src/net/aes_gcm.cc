#include "net/aes_gcm.h"

#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/provider.h>

#include "base/assert.h"

namespace cidrel {
namespace {

// See provider-cipher(7).
struct CipherFunctions {
  void* provider_context;
  OSSL_FUNC_cipher_newctx_fn* create_context;
  OSSL_FUNC_cipher_freectx_fn* free_context;
  OSSL_FUNC_cipher_encrypt_init_fn* start_encryption;
  OSSL_FUNC_cipher_decrypt_init_fn* start_decryption;
  OSSL_FUNC_cipher_update_fn* process_bytes;
  OSSL_FUNC_cipher_final_fn* finish_message;
  OSSL_FUNC_cipher_get_ctx_params_fn* get_parameters;
};

CipherFunctions find_cipher_functions() {
  const std::unique_ptr<EVP_CIPHER, void (*)(EVP_CIPHER*)> cipher(
      EVP_CIPHER_fetch(nullptr, "AES-128-GCM", nullptr), EVP_CIPHER_free);
  CIDREL_ASSERT(cipher != nullptr, "no OpenSSL provider has AES-128-GCM");
  const OSSL_PROVIDER* provider = EVP_CIPHER_get0_provider(cipher.get());
  int is_uncacheable = 0;
  const OSSL_ALGORITHM* algorithm =
      OSSL_PROVIDER_query_operation(provider, OSSL_OP_CIPHER, &is_uncacheable);
  const auto get_first_name = [](std::string_view names) {
    return names.substr(0, names.find(':'));
  };
  while (get_first_name(algorithm->algorithm_names) != EVP_CIPHER_get0_name(cipher.get()))
    ++algorithm;
  const auto find_function = [algorithm](int function_id) {
    const OSSL_DISPATCH* entry = algorithm->implementation;
    for (; entry->function_id != function_id; ++entry)
      CIDREL_ASSERT(entry->function_id != 0, "AES-128-GCM lacks function {}", function_id);
    return entry;
  };
  return {OSSL_PROVIDER_get0_provider_ctx(provider),
          OSSL_FUNC_cipher_newctx(find_function(OSSL_FUNC_CIPHER_NEWCTX)),
          OSSL_FUNC_cipher_freectx(find_function(OSSL_FUNC_CIPHER_FREECTX)),
          OSSL_FUNC_cipher_encrypt_init(find_function(OSSL_FUNC_CIPHER_ENCRYPT_INIT)),
          OSSL_FUNC_cipher_decrypt_init(find_function(OSSL_FUNC_CIPHER_DECRYPT_INIT)),
          OSSL_FUNC_cipher_update(find_function(OSSL_FUNC_CIPHER_UPDATE)),
          OSSL_FUNC_cipher_final(find_function(OSSL_FUNC_CIPHER_FINAL)),
          OSSL_FUNC_cipher_get_ctx_params(find_function(OSSL_FUNC_CIPHER_GET_CTX_PARAMS))};
}

const CipherFunctions& get_cipher_functions() {
  static const CipherFunctions functions = find_cipher_functions();
  return functions;
}

}  // namespace

AesGcm::AesGcm(std::span<const uint8_t, kKeyBytes> key)
    : context_(get_cipher_functions().create_context(get_cipher_functions().provider_context),
               get_cipher_functions().free_context) {
  CIDREL_ASSERT(context_ && get_cipher_functions().start_encryption(
                                context_.get(), key.data(), key.size(), nullptr, 0, nullptr) == 1);
}

bool AesGcm::transform_text(ByteView associated_data, std::span<char> text) {
  const CipherFunctions& functions = get_cipher_functions();
  auto* bytes = reinterpret_cast<uint8_t*>(text.data());
  size_t size = 0;
  CIDREL_ASSERT(
      functions.process_bytes(context_.get(), nullptr, &size, associated_data.size(),
                              reinterpret_cast<const uint8_t*>(associated_data.data()),
                              associated_data.size()) == 1 &&
      functions.process_bytes(context_.get(), bytes, &size, text.size(), bytes, text.size()) == 1);
  return functions.finish_message(context_.get(), nullptr, &size, 0) == 1;
}

void AesGcm::encrypt_text(Nonce nonce, ByteView associated_data, std::span<char> text, Tag tag) {
  const CipherFunctions& functions = get_cipher_functions();
  OSSL_PARAM parameters[] = {
      OSSL_PARAM_octet_string(OSSL_CIPHER_PARAM_AEAD_TAG, tag.data(), tag.size()), OSSL_PARAM_END};
  CIDREL_ASSERT(functions.start_encryption(context_.get(), nullptr, 0, nonce.data(), nonce.size(),
                                           nullptr) == 1 &&
                transform_text(associated_data, text) &&
                functions.get_parameters(context_.get(), parameters) == 1);
}

bool AesGcm::decrypt_text(Nonce nonce, ByteView associated_data, std::span<char> text, Tag tag) {
  const OSSL_PARAM parameters[] = {
      OSSL_PARAM_octet_string(OSSL_CIPHER_PARAM_AEAD_TAG, tag.data(), tag.size()), OSSL_PARAM_END};
  CIDREL_ASSERT(get_cipher_functions().start_decryption(context_.get(), nullptr, 0, nonce.data(),
                                                        nonce.size(), parameters) == 1);
  return transform_text(associated_data, text);
}

}  // namespace cidrel
