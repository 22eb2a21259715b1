// The peer in these tests is OpenSSL, so they compare the record layer with another implementation.

#include "net/tcp_stream.h"

#include <gmock/gmock.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <csignal>

#include "base/random.h"
#include "net/tls_record_layer.h"
#include "support/tls_certificate.h"

namespace cidrel {
namespace {

using testing::HasSubstr;
using Context = std::shared_ptr<SSL_CTX>;

Bytes create_random_bytes(size_t size) {
  Random random(size);
  Bytes bytes(size, '\0');
  // Zeros are frequent, because padding consists of them.
  for (char& byte : bytes) byte = static_cast<char>(random.draw_below(3));
  return bytes;
}

Context create_context(const std::string& cipher_suite) {
  const Context context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  if (cipher_suite == "TLS_1_2") {
    SSL_CTX_set_max_proto_version(context.get(), TLS1_2_VERSION);
  } else if (cipher_suite == "SHORT_RECORDS") {
    SSL_CTX_set_tlsext_max_fragment_length(context.get(), TLSEXT_max_fragment_length_512);
  } else {
    EXPECT_EQ(SSL_CTX_set_ciphersuites(context.get(), cipher_suite.c_str()), 1);
  }
  install_self_signed_certificate(context.get());
  return context;
}

// The parameters are the cipher suite, and whether the stream is the client.
class TlsStreamTest : public testing::TestWithParam<std::tuple<std::string, bool>> {
 protected:
  void SetUp() override {
    std::ignore = std::signal(SIGPIPE, SIG_IGN);
    const auto& [cipher_suite, is_client] = GetParam();
    std::array<int, 2> sockets{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), 0);
    const Context context = create_context(cipher_suite);
    prepare_stream_context(context.get());
    stream_ = TcpStream(Descriptor(sockets[0]), context.get(), is_client ? "localhost" : nullptr);
    peer_socket_ = Descriptor(sockets[1]);
    peer_.reset(SSL_new(create_context(cipher_suite).get()), SSL_free);
    SSL_set_fd(peer_.get(), sockets[1]);
    is_client ? SSL_set_accept_state(peer_.get()) : SSL_set_connect_state(peer_.get());
    for (int round = 0; round < 4; ++round) {
      SSL_do_handshake(peer_.get());
      ASSERT_TRUE(stream_.continue_handshake());
    }
    ASSERT_TRUE(*stream_.continue_handshake());
    // The test then decides how the peer's records are split.
    SSL_set0_wbio(peer_.get(), BIO_new(BIO_s_mem()));
  }

  Bytes encrypt_at_peer(ByteView plaintext) {
    size_t size = 0;
    EXPECT_TRUE(plaintext.empty() ||
                SSL_write_ex(peer_.get(), plaintext.data(), plaintext.size(), &size) == 1);
    BIO* output = SSL_get_wbio(peer_.get());
    Bytes records(BIO_ctrl_pending(output), '\0');
    BIO_read_ex(output, records.data(), records.size(), &size);
    return records;
  }

  // Sends `records` in parts, and reads after each one as an edge-triggered owner would.
  Bytes deliver_records(ByteView records, size_t part_size = 30'000, size_t buffer_size = 65'536) {
    Bytes plaintext;
    std::vector<char> buffer(buffer_size);
    for (size_t offset = 0; offset < records.size(); offset += part_size) {
      const ByteView part = records.substr(offset, part_size);
      EXPECT_EQ(send(peer_socket_.get(), part.data(), part.size(), 0), part.size());
      for (stream_.record_events(EPOLLIN); stream_.is_readable();) {
        last_read_ = stream_.read(buffer);
        if (last_read_.state == StreamState::kFailed) return plaintext;
        plaintext.append(buffer.data(), last_read_.size);
      }
    }
    return plaintext;
  }

  // The peer reads only when a write blocks, and at the end.
  Bytes transfer_to_peer(ByteView bytes) {
    Bytes received;
    std::array<char, 4096> buffer{};
    while (!bytes.empty()) {
      const Transfer transfer = stream_.write(bytes);
      if (transfer.state == StreamState::kFailed) break;
      bytes.remove_prefix(transfer.size);
      blocked_write_count_ += transfer.state == StreamState::kBlocked ? 1 : 0;
      for (size_t size = 0; (bytes.empty() || transfer.state == StreamState::kBlocked) &&
                            SSL_read_ex(peer_.get(), buffer.data(), buffer.size(), &size) == 1;) {
        received.append(buffer.data(), size);
      }
    }
    return received;
  }

  // Returns OpenSSL's reason for the failure of the peer's next read.
  int read_peer_failure() {
    ERR_clear_error();
    char byte = 0;
    EXPECT_LE(SSL_read(peer_.get(), &byte, 1), 0);
    return ERR_GET_REASON(ERR_get_error());
  }

  TcpStream stream_;
  Descriptor peer_socket_;
  std::shared_ptr<SSL> peer_;
  Transfer last_read_;
  size_t blocked_write_count_ = 0;
};

TEST_P(TlsStreamTest, ReadsRecordsThatAreSplitAnywhere) {
  for (const size_t padding_block : {0, 256}) {
    SSL_set_block_padding(peer_.get(), padding_block);
    for (const size_t size : {1, 245, 16'384, 16'385, 70'000}) {
      const Bytes plaintext = create_random_bytes(size);
      for (const size_t part_size : {size / 500 + 1, size_t{30'000}}) {
        for (const size_t buffer_size : {100, 65'536}) {
          ASSERT_EQ(deliver_records(encrypt_at_peer(plaintext), part_size, buffer_size), plaintext);
        }
      }
    }
  }
}

TEST_P(TlsStreamTest, WritesEverySizeAndResumesAfterBlocking) {
  for (size_t size = 1; size < 600; ++size) {
    ASSERT_EQ(transfer_to_peer(create_random_bytes(size)), create_random_bytes(size));
  }
  for (const size_t size : {16'384, 16'385, 2'000'000}) {
    const Bytes plaintext = create_random_bytes(size);
    ASSERT_EQ(transfer_to_peer(plaintext), plaintext);
  }
  EXPECT_GT(blocked_write_count_, 0);
}

TEST_P(TlsStreamTest, FollowsKeyUpdates) {
  for (const int type :
       {SSL_KEY_UPDATE_REQUESTED, SSL_KEY_UPDATE_NOT_REQUESTED, SSL_KEY_UPDATE_REQUESTED}) {
    if (SSL_version(peer_.get()) == TLS1_3_VERSION) {
      ASSERT_EQ(SSL_key_update(peer_.get(), type), 1);
    }
    EXPECT_EQ(deliver_records(encrypt_at_peer("request")), "request");
    EXPECT_EQ(transfer_to_peer("reply"), "reply");
  }
}

TEST_P(TlsStreamTest, ReportsCloseNotifyAfterTheData) {
  Bytes records = encrypt_at_peer("last");
  SSL_shutdown(peer_.get());
  records += encrypt_at_peer("");
  EXPECT_EQ(deliver_records(records), "last");
  EXPECT_EQ(last_read_.state, StreamState::kEnded);
}

TEST_P(TlsStreamTest, SendsCloseNotify) {
  stream_.shut_down();
  char byte = 0;
  EXPECT_EQ(SSL_get_error(peer_.get(), SSL_read(peer_.get(), &byte, 1)), SSL_ERROR_ZERO_RETURN);
}

TEST_P(TlsStreamTest, FailsOnAModifiedRecord) {
  Bytes records = encrypt_at_peer("debit 10");
  records[records.size() - 20] ^= 1;
  EXPECT_EQ(deliver_records(records), "");
  EXPECT_EQ(last_read_.state, StreamState::kFailed);
  EXPECT_EQ(read_peer_failure(), SSL_R_SSLV3_ALERT_BAD_RECORD_MAC);
}

TEST_P(TlsStreamTest, AnswersAnOversizedRecordWithAnAlert) {
  EXPECT_EQ(deliver_records("\x17\x03\x03\x7f\xff"), "");
  EXPECT_EQ(read_peer_failure(), SSL_R_TLSV1_ALERT_RECORD_OVERFLOW);
}

TEST_P(TlsStreamTest, FailsOnARepeatedRecord) {
  const Bytes records = encrypt_at_peer("debit 10");
  EXPECT_EQ(deliver_records(records), "debit 10");
  EXPECT_EQ(deliver_records(records), "");
  EXPECT_EQ(last_read_.state, StreamState::kFailed);
}

// OpenSSL keeps the records of the last three.
INSTANTIATE_TEST_SUITE_P(
    CipherSuites, TlsStreamTest,
    testing::Combine(testing::Values("TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384",
                                     "TLS_CHACHA20_POLY1305_SHA256", "TLS_AES_128_CCM_SHA256",
                                     "TLS_1_2", "SHORT_RECORDS"),
                     testing::Bool()));

TlsRecordLayer create_record_layer(uint64_t max_records_per_key = 100) {
  return TlsRecordLayer({.cipher_suite = 0x1301,
                         .read_secret = Bytes(32, 's'),
                         .write_secret = Bytes(32, 's'),
                         .max_records_per_key = max_records_per_key});
}

TEST(TlsRecordLayerTest, UpdatesItsKeyAtTheRecordLimit) {
  TlsRecordLayer layer = create_record_layer(2);
  Bytes records;
  for (const char* text : {"a", "b", "c", "d", "e"}) layer.encrypt_output(text, records);
  constexpr size_t kOverheadBytes = 22;
  EXPECT_EQ(records.size(), 5 * (kOverheadBytes + 1) + 2 * (kOverheadBytes + 5));
  Bytes plaintext;
  EXPECT_TRUE(layer.decrypt_input(records, plaintext));
  EXPECT_EQ(plaintext, "abcde");
}

TEST(TlsRecordLayerTest, LimitsTheKeyUpdatesInOneRead) {
  TlsRecordLayer layer = create_record_layer(1);
  Bytes records;
  for (int count = 0; count < 10; ++count) layer.encrypt_output("a", records);
  Bytes plaintext;
  EXPECT_THAT(layer.decrypt_input(records, plaintext).get_error().message,
              HasSubstr("key updates"));
}

TEST(TlsRecordLayerTest, SendsNothingAfterAFatalAlert) {
  TlsRecordLayer sender = create_record_layer();
  TlsRecordLayer receiver = create_record_layer();
  Bytes plaintext;
  ASSERT_FALSE(sender.decrypt_input("PING\r\n", plaintext));
  Bytes alert;
  sender.append_final_alert(alert);
  EXPECT_THAT(receiver.decrypt_input(alert, plaintext).get_error().message, HasSubstr("alert 10"));
  for (TlsRecordLayer* layer : {&sender, &receiver}) {
    Bytes output;
    layer->append_final_alert(output);
    EXPECT_EQ(output, "");
  }
}

TEST(TlsRecordLayerTest, RejectsEveryFlippedBit) {
  Bytes record;
  create_record_layer().encrypt_output("debit 10", record);
  for (size_t bit = 0; bit < 8 * record.size(); ++bit) {
    // The filler completes a record whose length has grown.
    Bytes input = record + Bytes(20'000, 'x');
    input[bit / 8] = static_cast<char>(input[bit / 8] ^ (1 << (bit % 8)));
    Bytes plaintext;
    EXPECT_FALSE(create_record_layer().decrypt_input(input, plaintext));
    EXPECT_EQ(plaintext, "") << bit;
  }
}

TEST(TlsRecordLayerTest, RejectsPlaintextAlertsAndInvalidLengthsAtTheHeader) {
  for (const ByteView header :
       {ByteView("\x15\x03\x03\0\x02", 5), ByteView("\x17\x03\x03\0\x10", 5),
        ByteView("\x17\x03\x03\x41\x01")}) {
    Bytes plaintext;
    EXPECT_THAT(create_record_layer().decrypt_input(header, plaintext).get_error().message,
                HasSubstr("invalid TLS record"));
  }
}

}  // namespace
}  // namespace cidrel
