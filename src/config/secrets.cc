#include "config/secrets.h"

#include <sodium.h>
#include <sys/stat.h>

#include <filesystem>
#include <sstream>

#include "net/key_ring.h"
#include "os/entropy.h"
#include "os/text_file.h"

namespace cidrel {
namespace {

constexpr mode_t kSecretMode = 0600;

std::string encode_hexadecimal(ByteView bytes) {
  std::string text;
  for (const char byte : bytes) text += fmt::format("{:02x}", static_cast<uint8_t>(byte));
  return text;
}

Result<std::vector<Bytes>> parse_keys(const std::string& path, std::string_view text,
                                      size_t key_size, size_t max_count) {
  std::vector<Bytes> keys;
  std::istringstream lines{std::string(remove_byte_order_mark(text))};
  std::string line;
  for (size_t line_number = 1; std::getline(lines, line); ++line_number) {
    Bytes key(key_size, '\0');
    size_t size = 0;
    const bool is_hexadecimal =
        sodium_hex2bin(reinterpret_cast<unsigned char*>(key.data()), key.size(), line.data(),
                       line.size(), " \t\r", &size, nullptr) == 0;
    if (is_hexadecimal && size == 0) continue;
    if (!is_hexadecimal || size != key_size) {
      return make_error("{}:{}: expected a key of {} hexadecimal digits", path, line_number,
                        2 * key_size);
    }
    keys.push_back(std::move(key));
  }
  if (keys.empty() || keys.size() > max_count) {
    return make_error("{} holds {} keys; expected at least 1 and at most {}", path, keys.size(),
                      max_count);
  }
  return keys;
}

Result<std::vector<Bytes>> load_keys(const std::string& path, size_t key_size, size_t max_count) {
  CIDREL_ASSIGN_OR_RETURN(const std::string text, read_text_file(path));
  CIDREL_RETURN_IF_ERROR(check_secret_mode(path));
  return parse_keys(path, text, key_size, max_count);
}

Status save_keys(const std::string& path, const std::vector<Bytes>& keys) {
  std::string text;
  for (const Bytes& key : keys) text += encode_hexadecimal(key) + '\n';
  return write_resolved_text_file(path, text, kSecretMode);
}

Status create_key_if_missing(const std::string& path, size_t key_size) {
  std::error_code ignored;  // The write reports the same cause.
  if (std::filesystem::exists(path, ignored)) return {};
  return save_keys(path, {generate_random_bytes(key_size)});
}

Result<std::vector<Bytes>> derive_proxy_keys(const Config& config) {
  CIDREL_ASSIGN_OR_RETURN(const std::vector<Bytes> keys, load_key_ring(config));
  return KeyRing(config.cluster_id, keys).export_proxy_keys();
}

}  // namespace

Status check_secret_mode(const std::string& path) {
  struct stat attributes{};
  if (stat(path.c_str(), &attributes) != 0) return make_system_error(errno, "cannot stat {}", path);
  if ((attributes.st_mode & (S_IWGRP | S_IXGRP | S_IRWXO)) != 0) {
    return make_error(
        "{} has mode {:04o}, which lets other users access it; run chmod 600 on it, or chmod 440 "
        "to let its group read it",
        path, attributes.st_mode & ALLPERMS);
  }
  return {};
}

Status check_archive_credentials(const Config& config) {
  const ArchiveOptions& archive = config.history.archive;
  if (archive.s3_url.empty() || archive.s3_credentials_file.empty()) return {};
  // A file that cannot be examined is an outage of the archive, which must not prevent a start.
  const Status status = check_secret_mode(archive.s3_credentials_file);
  return !status && status.get_error().error_number != 0 ? Status() : status;
}

Result<std::vector<Bytes>> load_key_ring(const Config& config) {
  return load_keys(config.key_ring_file, kClusterKeyBytes, kMaxKeyRingSize);
}

Status save_key_ring(const Config& config, const std::vector<Bytes>& keys) {
  CIDREL_RETURN_IF_ERROR(save_keys(config.key_ring_file, keys));
  return update_proxy_key_ring(config);
}

Result<std::vector<Bytes>> load_proxy_key_ring(const Config& config) {
  auto keys = load_keys(config.proxy_key_ring_file, KeyRing::kProxyKeyBytes, kMaxKeyRingSize);
  if (keys || keys.get_error().error_number != ENOENT) return keys;
  return make_error(
      "{}; run `cidrel key derive` on a host with the cluster key, and copy the file that it "
      "writes to each proxy",
      keys.get_error().message);
}

Status check_proxy_key_ring(const Config& config) {
  CIDREL_ASSIGN_OR_RETURN(const std::vector<Bytes> expected_keys, derive_proxy_keys(config));
  CIDREL_ASSIGN_OR_RETURN(const std::vector<Bytes> keys, load_proxy_key_ring(config));
  if (keys == expected_keys) return {};
  return make_error("{} does not match {} and cluster_id; run `cidrel key derive`",
                    config.proxy_key_ring_file, config.key_ring_file);
}

Status update_proxy_key_ring(const Config& config) {
  if (check_proxy_key_ring(config)) return {};
  CIDREL_ASSIGN_OR_RETURN(const std::vector<Bytes> keys, derive_proxy_keys(config));
  for (const std::string& path : {config.key_ring_file, config.request_id_key_file}) {
    std::error_code ignored;  // A missing file is equivalent to none.
    if (std::filesystem::equivalent(path, config.proxy_key_ring_file, ignored)) {
      return make_error("secrets.proxy_key_ring_file would overwrite the secret {}", path);
    }
  }
  const std::string& path = config.proxy_key_ring_file;
  if (const Result<std::string> text = read_text_file(path);
      text ? !text->empty() && !parse_keys(path, *text, KeyRing::kProxyKeyBytes, kMaxKeyRingSize)
           : text.get_error().error_number != ENOENT) {
    return make_error(
        "secrets.proxy_key_ring_file would overwrite {}, which is not a readable file of proxy "
        "keys; move it away, or correct the setting",
        path);
  }
  return save_keys(path, keys);
}

Result<Bytes> load_request_id_key(const Config& config) {
  CIDREL_ASSIGN_OR_RETURN(auto keys, load_keys(config.request_id_key_file, kRequestIdKeyBytes, 1));
  return keys.front();
}

Status create_missing_secrets(const Config& config) {
  CIDREL_RETURN_IF_ERROR(create_key_if_missing(config.key_ring_file, kClusterKeyBytes));
  CIDREL_RETURN_IF_ERROR(create_key_if_missing(config.request_id_key_file, kRequestIdKeyBytes));
  return update_proxy_key_ring(config);
}

std::string generate_cluster_id() { return encode_hexadecimal(generate_random_bytes(16)); }

}  // namespace cidrel
