#include <arpa/inet.h>
#include <nghttp2/nghttp2.h>

#include <map>

#include "base/codec.h"
#include "bench/session.h"

namespace cidrel::bench {
namespace {

// Protocol Buffers tags of the length-delimited fields `key = 1` and `value = 2`.
constexpr uint8_t kKeyTag = 0x0a;
constexpr uint8_t kValueTag = 0x12;
constexpr int32_t kWindowBytes = 1 << 24;

nghttp2_nv create_header(std::string_view name, std::string_view value) {
  const auto get_bytes = [](std::string_view text) {
    return reinterpret_cast<uint8_t*>(const_cast<char*>(text.data()));
  };
  return {get_bytes(name), get_bytes(value), name.size(), value.size(),
          NGHTTP2_NV_FLAG_NO_COPY_NAME | NGHTTP2_NV_FLAG_NO_COPY_VALUE};
}

class EtcdSession final : public Session {
 public:
  EtcdSession() {
    nghttp2_session_callbacks* callbacks = nullptr;
    nghttp2_session_callbacks_new(&callbacks);
    nghttp2_session_callbacks_set_on_header_callback(callbacks, handle_header);
    nghttp2_session_callbacks_set_on_stream_close_callback(callbacks, handle_stream_close);
    nghttp2_session_client_new(&session_, callbacks, this);
    nghttp2_session_callbacks_del(callbacks);
    nghttp2_submit_settings(session_, NGHTTP2_FLAG_NONE, nullptr, 0);
    nghttp2_session_set_local_window_size(session_, NGHTTP2_FLAG_NONE, 0, kWindowBytes);
    submit_call("/etcdserverpb.Maintenance/Status", {}, kHandshakeToken);
  }
  EtcdSession(const EtcdSession&) = delete;
  ~EtcdSession() override { nghttp2_session_del(session_); }

  void append_request(const Request& request, uint64_t token, RequestEncoder& encoder) override {
    const UuidText id = format_uuid(request.id);
    const ByteView key(id.data(), id.size());
    if (!is_write(request.kind)) {
      return submit_call("/etcdserverpb.KV/Range", encode_values(kKeyTag, key), token);
    }
    const size_t size = std::max<size_t>(request.padded_size, key.size()) - key.size();
    const ByteView value = encoder.generate_padding(request, size);
    submit_call("/etcdserverpb.KV/Put", encode_values(kKeyTag, key, kValueTag, value), token);
  }

  Status consume_input(ByteView input, std::vector<Reply>& replies) override {
    const ssize_t result = nghttp2_session_mem_recv(
        session_, reinterpret_cast<const uint8_t*>(input.data()), input.size());
    replies.insert(replies.end(), replies_.begin(), replies_.end());
    replies_.clear();
    if (result < 0) return make_error("HTTP/2: {}", nghttp2_strerror(static_cast<int>(result)));
    return {};
  }

  Bytes& get_output() override {
    const uint8_t* data = nullptr;
    for (ssize_t size = 0; (size = nghttp2_session_mem_send(session_, &data)) > 0;) {
      output_.append(reinterpret_cast<const char*>(data), size);
    }
    return output_;
  }

  std::vector<uint64_t> list_unanswered_tokens() const override {
    std::vector<uint64_t> tokens;
    tokens.reserve(replies_.size() + calls_.size());
    for (const Reply& reply : replies_) tokens.push_back(reply.token);
    for (const auto& [stream_id, call] : calls_) tokens.push_back(call.token);
    return tokens;
  }

 private:
  struct Call {
    uint64_t token = 0;
    Bytes unsent_body;
    bool has_succeeded = false;
  };

  void submit_call(std::string_view path, const Bytes& message, uint64_t token) {
    const std::array headers = {create_header(":method", "POST"),
                                create_header(":scheme", "http"),
                                create_header(":path", path),
                                create_header(":authority", "etcd"),
                                create_header("content-type", "application/grpc"),
                                create_header("te", "trailers")};
    const nghttp2_data_provider body{.read_callback = read_body};
    const int32_t stream_id =
        nghttp2_submit_request(session_, nullptr, headers.data(), headers.size(), &body, nullptr);
    if (stream_id < 0) return replies_.push_back({token, kFailure});
    const bool is_compressed = false;
    calls_[stream_id] = {token, encode_values(is_compressed, htonl(message.size())) + message};
  }

  static Call& get_call(void* session, int32_t stream_id) {
    return static_cast<EtcdSession*>(session)->calls_.at(stream_id);
  }

  static ssize_t read_body(nghttp2_session*, int32_t stream_id, uint8_t* buffer, size_t capacity,
                           uint32_t* flags, nghttp2_data_source*, void* session) {
    Bytes& body = get_call(session, stream_id).unsent_body;
    const size_t size = body.copy(reinterpret_cast<char*>(buffer), capacity);
    if (body.erase(0, size).empty()) *flags |= NGHTTP2_DATA_FLAG_EOF;
    return static_cast<ssize_t>(size);
  }

  static int handle_header(nghttp2_session*, const nghttp2_frame* frame, const uint8_t* name,
                           size_t name_size, const uint8_t* value, size_t value_size, uint8_t,
                           void* session) {
    if (ByteView(reinterpret_cast<const char*>(name), name_size) == "grpc-status") {
      get_call(session, frame->hd.stream_id).has_succeeded = value_size == 1 && value[0] == '0';
    }
    return 0;
  }

  static int handle_stream_close(nghttp2_session*, int32_t stream_id, uint32_t, void* session) {
    auto& self = *static_cast<EtcdSession*>(session);
    if (const auto call = self.calls_.extract(stream_id)) {
      self.replies_.push_back(
          {call.mapped().token, call.mapped().has_succeeded ? "+OK\r\n" : kFailure});
    }
    return 0;
  }

  // The outcome of a failed call is unknown, so it is retried like a timeout.
  static constexpr ByteView kFailure = "-TIMEOUT the gRPC call failed\r\n";

  nghttp2_session* session_ = nullptr;
  std::map<int32_t, Call> calls_;
  std::vector<Reply> replies_;
  Bytes output_;
};

}  // namespace

std::unique_ptr<Session> create_etcd_session() { return std::make_unique<EtcdSession>(); }

}  // namespace cidrel::bench
