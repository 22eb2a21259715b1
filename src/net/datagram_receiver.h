#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>

#include "net/datagram_format.h"
#include "net/shared_key_ring.h"
#include "net/udp_socket.h"

namespace cidrel {

// Who the local node is.
struct LocalIdentity {
  NodeId node_id = 0;
  SessionId session{};
  uint32_t replica_count = 0;
};

enum class Rejection : uint8_t {
  kTruncated,
  kUnknownVersion,
  kWrongCluster,
  kUnknownKey,
  kWrongDestination,
  kNotAuthentic,
  kReplayed,
  kOldRelease,
  kMalformed,
};

// The header of a record (net/record_buffer.h) whose body is a datagram's decrypted frames.
struct ReceivedDatagram {
  DatagramHeader header;
  // An injected delay counts from this time.
  MonotonicTime arrival_time;
  SocketAddress source;
  uint32_t size = 0;
  std::optional<Rejection> rejection;  // With one, the body is empty.
  uint8_t old_message_version = 0;     // With kOldRelease, unless the datagram does not tell it.
};

// Reads, authenticates and decrypts datagrams. Each thread has its own. It keeps only a cache of
// keys, so any thread can take any datagram; SessionTable detects replays afterwards.
class DatagramReceiver {
 public:
  DatagramReceiver(const LocalIdentity& identity, const SharedKeyRing& key_ring)
      : identity_(identity), key_ring_(key_ring) {}

  // Appends a record for each datagram of one UdpReader::receive_datagrams(). Their arrival times
  // exclude the wait in the socket if `excludes_queue_time`.
  void receive_datagrams(const UdpSocket& socket, bool excludes_queue_time, Bytes& records);
  // Decrypts `datagram` in place, and returns its `header` and any `rejection`.
  ReceivedDatagram open_datagram(std::span<char> datagram);

 private:
  struct SessionCipher {
    DatagramHeader header;  // From which the key was derived.
    DatagramCipher cipher;
  };

  std::optional<Rejection> check_header(const KeyRing& key_ring, const DatagramHeader& header,
                                        size_t datagram_size) const;
  bool decrypt_datagram(const KeyRing& key_ring, const DatagramHeader& header,
                        std::span<char> datagram);

  LocalIdentity identity_;
  SharedKeyRing::Reader key_ring_;
  UdpReader reader_;
  boost::unordered_flat_map<SessionId, SessionCipher, SessionIdHash> ciphers_;
};

}  // namespace cidrel
