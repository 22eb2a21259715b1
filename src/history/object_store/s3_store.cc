#include "history/object_store/s3_store.h"

#include <arpa/inet.h>
#include <fmt/chrono.h>

#include <boost/property_tree/ptree.hpp>
#include <boost/property_tree/xml_parser.hpp>
#include <charconv>
#include <ctime>
#include <regex>
#include <sstream>
#include <thread>

#include "history/object_store/http_client.h"
#include "history/object_store/s3_signature.h"

namespace cidrel {
namespace {

using XmlTree = boost::property_tree::ptree;

constexpr const char* kListingElement = "ListBucketResult";
constexpr size_t kMaxKeysPerRequest = 1000;
constexpr Duration kFirstRetryDelay = 10ms;
constexpr Duration kMaxRetryDelay = 5s;

struct S3Address {
  HttpEndpoint endpoint;
  std::string authority;
  std::string bucket;
  std::string key_prefix;  // Empty, or ends with '/'.
};

Result<S3Address> parse_s3_url(const ArchiveOptions& options) {
  const std::regex pattern(
      R"((https?)://((?:([\w.-]+)|\[([0-9a-fA-F:.]+)\])(?::(\d{1,5}))?)/([\w.-]+)((?:/[\w.=-]+)*)/?)");
  std::smatch match;
  if (!std::regex_match(options.s3_url, match, pattern)) {
    // The value is not quoted, because a rejected URL may contain a password.
    return make_error(
        "log.archive_s3_url must have the form http[s]://host[:port]/bucket[/prefix]");
  }
  const std::string prefix = match[7];
  return S3Address{{match[1] == "https", match[3].matched ? match[3] : match[4],
                    match[5].matched      ? match[5].str()
                    : match[1] == "https" ? "443"
                                          : "80",
                    options.s3_ca_file},
                   match[2],
                   match[6],
                   prefix.empty() ? "" : prefix.substr(1) + "/"};
}

// It resolves no name, since the result could change after the check.
bool is_loopback_host(const std::string& host) {
  if (in_addr address{}; inet_pton(AF_INET, host.c_str(), &address) == 1)
    return ntohl(address.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
  if (in6_addr address{}; inet_pton(AF_INET6, host.c_str(), &address) == 1)
    return IN6_IS_ADDR_LOOPBACK(&address);
  return host == "localhost";
}

// The Error has EAGAIN, because a rotation may be rewriting the file, and because callers take
// ENOENT for the absence of an object.
Result<S3Credentials> read_credentials(FileSystem& file_system, const std::string& path) {
  const Result<Bytes> text = read_whole_file(file_system, path);
  if (!text) return Error{"log.archive_s3_credentials_file: " + text.get_error().message, EAGAIN};
  Result<S3Credentials> credentials = parse_s3_credentials(*text);
  if (!credentials) return Error{path + ": " + credentials.get_error().message, EAGAIN};
  return credentials;
}

// Returns an empty tree for text that is not XML.
XmlTree parse_xml(const Bytes& text) {
  XmlTree tree;
  std::istringstream stream(text);
  try {
    boost::property_tree::read_xml(stream, tree);
  } catch (const boost::property_tree::xml_parser_error&) {
    tree.clear();
  }
  return tree;
}

// Returns EAGAIN for a failure that may pass.
int classify_failure(unsigned status, std::string_view code) {
  if (code == "NoSuchKey" || code == "InvalidObjectState") return kUnavailableObjectError;
  // Every requested range is within an intact object, so this one is empty or truncated.
  if (status == 416) return EBADMSG;
  const bool is_transient = (status >= 500 && status != 501) || status == 408 || status == 429 ||
                            code == "RequestTimeout" || code == "OperationAborted" ||
                            code == "ExpiredToken" || code == "TokenRefreshRequired";
  return is_transient ? EAGAIN : 0;
}

// Returns the Unix time of the HTTP date that `text` begins with.
std::optional<time_t> parse_http_date(const std::string& text) {
  std::tm fields{};
  if (strptime(text.c_str(), "%a, %d %b %Y %H:%M:%S GMT", &fields) == nullptr) return std::nullopt;
  return timegm(&fields);
}

std::optional<Duration> parse_lifetime(const HttpResponse& response) {
  constexpr std::string_view kDatePrefix = "expiry-date=\"";
  constexpr std::chrono::seconds kMaxLifetime = std::chrono::years(100);
  const size_t offset = response.expiration.find(kDatePrefix);
  if (offset == std::string::npos) return std::nullopt;
  const auto expiry_time = parse_http_date(response.expiration.substr(offset + kDatePrefix.size()));
  const auto upload_time = parse_http_date(response.last_modified);
  if (!expiry_time || !upload_time || *expiry_time <= *upload_time) return std::nullopt;
  return std::min(std::chrono::seconds(*expiry_time - *upload_time), kMaxLifetime);
}

class S3Store final : public ObjectStore {
 public:
  S3Store(FileSystem& file_system, ArchiveOptions options, S3Address address,
          std::unique_ptr<HttpClient> client, Duration retry_timeout)
      : file_system_(file_system),
        options_(std::move(options)),
        address_(std::move(address)),
        client_(std::move(client)),
        retry_timeout_(retry_timeout) {}

  std::string get_location() const override { return options_.s3_url; }

  Status put_object(const std::string& key, ByteView content, TaskRunner* runner) override {
    CIDREL_RETURN_IF_ERROR(
        send_request({.method = "PUT", .path = get_path(key), .body = content}, runner));
    return {};
  }

  Result<ObjectPart> get_object(const std::string& key, ByteRange range,
                                TaskRunner* runner) override {
    S3Request request{"GET", get_path(key)};
    if (range.size != ByteRange().size) {
      request.headers["range"] =
          range.offset ? fmt::format("bytes={}-{}", *range.offset, *range.offset + range.size - 1)
                       : fmt::format("bytes=-{}", range.size);
    }
    CIDREL_ASSIGN_OR_RETURN(HttpResponse response, send_request(request, runner));
    ObjectPart part{.content = std::move(response.body), .lifetime = parse_lifetime(response)};
    if (response.status == 200) {
      // A server may ignore the range.
      part.object_bytes = part.content.size();
      part.content.erase(0, range.get_offset(part.object_bytes));
      if (part.content.size() > range.size) part.content.resize(range.size);
      if (part.content.size() < part.object_bytes) part.content.shrink_to_fit();
      return part;
    }
    const std::string size_text =
        response.content_range.substr(response.content_range.rfind('/') + 1);
    std::from_chars(size_text.data(), size_text.data() + size_text.size(), part.object_bytes);
    if (part.object_bytes == 0)
      return make_error("{} sent a malformed Content-Range", options_.s3_url);
    return part;
  }

  Result<std::vector<std::string>> list_keys(const std::string& prefix,
                                             const std::string& start_after, size_t max_count,
                                             TaskRunner* runner) override {
    S3Request request{"GET",
                      "/" + address_.bucket,
                      {{"list-type", "2"},
                       {"prefix", address_.key_prefix + prefix + "/"},
                       {"start-after", address_.key_prefix + start_after}}};
    std::vector<std::string> keys;
    // A server may return fewer keys than it has, even none, together with a continuation token.
    while (keys.size() < max_count) {
      request.query["max-keys"] =
          std::to_string(std::min(max_count - keys.size(), kMaxKeysPerRequest));
      CIDREL_ASSIGN_OR_RETURN(const HttpResponse response, send_request(request, runner));
      const XmlTree tree = parse_xml(response.body);
      const auto listing = tree.get_child_optional(kListingElement);
      for (const auto& [name, element] : *listing) {
        const std::string key = element.get("Key", "");
        if (name == "Contents" && key.starts_with(address_.key_prefix)) {
          keys.push_back(key.substr(address_.key_prefix.size()));
        }
      }
      const std::string token = listing->get("NextContinuationToken", "");
      if (listing->get("IsTruncated", "") != "true" || token.empty() ||
          std::exchange(request.query["continuation-token"], token) == token) {
        break;
      }
    }
    return keys;
  }

 private:
  std::string get_path(const std::string& key) const {
    return fmt::format("/{}/{}{}", address_.bucket, address_.key_prefix, key);
  }

  Result<HttpResponse> send_request(const S3Request& request, TaskRunner* runner) const {
    const auto deadline = std::chrono::steady_clock::now() + retry_timeout_;
    for (Duration delay = kFirstRetryDelay;; delay = std::min(2 * delay, kMaxRetryDelay)) {
      Result<HttpResponse> response = attempt_request(request, runner);
      if (response || response.get_error().error_number != EAGAIN ||
          std::chrono::steady_clock::now() + delay > deadline ||
          (runner != nullptr && !runner->pause_for(delay))) {
        return response;
      }
      if (runner == nullptr) std::this_thread::sleep_for(delay);
    }
  }

  Result<HttpResponse> attempt_request(S3Request request, TaskRunner* runner) const {
    CIDREL_ASSIGN_OR_RETURN(const S3Credentials credentials,
                            read_credentials(file_system_, options_.s3_credentials_file));
    request.headers["host"] = address_.authority;
    sign_s3_request(request, credentials, options_.s3_region,
                    fmt::format("{:%Y%m%dT%H%M%SZ}", fmt::gmtime(std::time(nullptr))));
    Result<HttpResponse> response =
        client_->send_request({request.method, request.get_target(), request.headers, request.body},
                              [runner] { return runner == nullptr || runner->pause_for({}); });
    if (response && (response->status == 200 || response->status == 206)) {
      // S3 sends the status before it has produced the body of a listing.
      if (!request.query.contains("list-type") ||
          parse_xml(response->body).count(kListingElement) == 1) {
        return response;
      }
      return Error{fmt::format("{} sent a malformed listing", options_.s3_url), EAGAIN};
    }
    // Only the code is reported: the rest of an error document may quote the credentials.
    const std::string code = response ? parse_xml(response->body).get("Error.Code", "") : "";
    const Error cause = response
                            ? Error{fmt::format("HTTP status {} {:.64}", response->status, code),
                                    classify_failure(response->status, code)}
                            : response.get_error();
    return Error{fmt::format("S3 request {} {}{} failed: {}", request.method, address_.authority,
                             request.path, cause.message),
                 cause.error_number};
  }

  FileSystem& file_system_;
  const ArchiveOptions options_;
  const S3Address address_;
  const std::unique_ptr<HttpClient> client_;
  const Duration retry_timeout_;
};

}  // namespace

Result<std::shared_ptr<ObjectStore>> create_s3_store(FileSystem& file_system,
                                                     const ArchiveOptions& options,
                                                     Duration retry_timeout) {
  CIDREL_ASSIGN_OR_RETURN(S3Address address, parse_s3_url(options));
  if (options.s3_url.starts_with("http://") && !is_loopback_host(address.endpoint.host) &&
      !options.allows_plaintext) {
    return make_error(
        "log.archive_s3_url would send the log to {}, which is not a loopback address, without "
        "TLS; use https://, or waive it with log.allow_plaintext_archive = true",
        address.authority);
  }
  if (options.s3_credentials_file.empty())
    return make_error("log.archive_s3_url needs log.archive_s3_credentials_file");
  CIDREL_ASSIGN_OR_RETURN(auto client, create_http_client(address.endpoint));
  return std::make_shared<S3Store>(file_system, options, std::move(address), std::move(client),
                                   retry_timeout);
}

Status check_s3_credentials(FileSystem& file_system, const ArchiveOptions& options) {
  CIDREL_RETURN_IF_ERROR(read_credentials(file_system, options.s3_credentials_file));
  return {};
}

}  // namespace cidrel
