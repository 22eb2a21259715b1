#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string_view>

#include "base/bytes.h"
#include "net/aes_gcm.h"
#include "net/key_ring.h"

// A datagram is a DatagramHeader, then frames (net/framing.h) encrypted with AES-128-GCM, then a
// salt for the nonce, then the tag. The header is the additional authenticated data. See
// docs/network.md.

namespace cidrel {

inline constexpr uint8_t kDatagramVersion = 2;

// A replica's index, or for a proxy kProxyBit and a hash of its name.
using NodeId = uint32_t;
inline constexpr uint32_t kProxyBit = uint32_t{1} << 31;
NodeId compute_proxy_node_id(std::string_view name);

// Drawn at random for each sending thread, each time a process starts.
using SessionId = std::array<uint32_t, 4>;
SessionId generate_session_id();
struct SessionIdHash {
  size_t operator()(const SessionId& id) const { return uint64_t{id[0]} << 32 | id[1]; }
};
// Returns the `destination` of datagrams for the proxy with this session.
inline uint32_t get_proxy_destination(const SessionId& session) { return session[0] | kProxyBit; }

// The in-memory layout is the wire layout.
struct DatagramHeader {
  uint8_t version = kDatagramVersion;
  std::array<uint8_t, 3> cluster_tag{};  // See get_short_cluster_tag().
  uint32_t key_id = 0;
  NodeId sender = 0;
  uint32_t destination = 0;  // A ReplicaMask, or see get_proxy_destination().
  SessionId session{};
  uint64_t sequence = 0;  // Counts the session's datagrams.

  // A session changes its key every 2^32 datagrams, to stay far inside the usage limits of GCM.
  uint32_t get_rekey_count() const { return static_cast<uint32_t>(sequence >> 32); }
  // A replica accepts a datagram in another replica's name only under the cluster secret.
  KeyScope get_key_scope() const {
    return (sender | destination) >= kProxyBit ? KeyScope::kProxy : KeyScope::kCluster;
  }
};
static_assert(sizeof(DatagramHeader) == 40);

inline constexpr size_t kDatagramTagBytes = AesGcm::kTagBytes;
inline constexpr size_t kDatagramSaltBytes = 8;
inline constexpr size_t kDatagramOverheadBytes =
    sizeof(DatagramHeader) + kDatagramSaltBytes + kDatagramTagBytes;

// Version 1 has no salt.
inline size_t get_overhead_bytes(const DatagramHeader& header) {
  return kDatagramOverheadBytes - (header.version == 1 ? kDatagramSaltBytes : 0);
}

std::array<uint8_t, 3> get_short_cluster_tag(const KeyRing& key_ring);

// Returns the key of the session, key scope and rekey count that `header` names.
DerivedKey derive_session_key(const ClusterKey& cluster_key, const DatagramHeader& header);

// Encrypts and decrypts datagrams under one session key. Not thread-safe.
//
// The nonce is synthetic: the lower 32 bits of the sequence, and a salt that is the SipHash of the
// header and the frames. So copies of a process, which repeat keys and sequences, repeat a nonce
// only for an identical datagram.
class DatagramCipher {
 public:
  explicit DatagramCipher(const DerivedKey& key);

  const DerivedKey& get_key() const { return key_; }
  // Writes a datagram of `frames.size()` + get_overhead_bytes() to `output`.
  void encrypt_datagram(const DatagramHeader& header, ByteView frames, char* output);
  // Decrypts the frames of `datagram` in place. Returns false if it is not authentic. `header` is
  // a copy of its header, and its size is at least get_overhead_bytes().
  bool decrypt_datagram(const DatagramHeader& header, std::span<char> datagram);

 private:
  DerivedKey key_;
  AesGcm cipher_;
};

}  // namespace cidrel
