#include "base/message_sender.h"
#include "net/framing.h"
#include "net/session_table.h"

namespace cidrel {
namespace {

constexpr size_t kMaxPartialBytes = 2 * kMaxMessageBytes;

// A fuzzer cannot guess a tag, so this gives `datagram` a valid one, under its own header.
void authenticate_datagram(const KeyRing& key_ring, Bytes& datagram) {
  DatagramHeader header;
  std::copy_n(datagram.data(), sizeof(header), reinterpret_cast<char*>(&header));
  header.cluster_tag = get_short_cluster_tag(key_ring);
  header.key_id = key_ring.get_sending_key().id;
  const Bytes frames =
      datagram.substr(sizeof(header), datagram.size() - get_overhead_bytes(header));
  DatagramCipher(derive_session_key(key_ring.get_sending_key(), header))
      .encrypt_datagram(header, frames, datagram.data());
}

// `input` is a sequence of (whether to authenticate, datagram).
void decode_datagrams(ByteView input) {
  static const KeyRing key_ring("cluster", {Bytes(32, 'k')});
  const LocalIdentity identity{.node_id = 0, .replica_count = 3};
  const SharedKeyRing shared_key_ring(key_ring);
  DatagramReceiver receiver(identity, shared_key_ring);
  SessionTable sessions(identity);
  FrameParser parser(kMaxPartialBytes);
  ByteReader reader(input);
  bool is_authentic = false;
  for (Bytes datagram; reader.read(is_authentic, datagram);) {
    is_authentic = is_authentic && datagram.size() >= kDatagramOverheadBytes;
    if (is_authentic) authenticate_datagram(key_ring, datagram);
    const SessionTable::Session* session =
        sessions.accept_datagram({}, receiver.open_datagram(datagram));
    if (session == nullptr) continue;
    CIDREL_ASSERT(is_authentic);
    const ByteView frames =
        ByteView(datagram).substr(sizeof(DatagramHeader), datagram.size() - kDatagramOverheadBytes);
    if (decode_probe_frame(frames)) continue;
    parser.parse_frames(session->peer_id, frames, [](ByteView message) {
      // The copy lets the sanitizer check the whole range.
      CIDREL_ASSERT(Bytes(message).size() <= kMaxMessageBytes);
    });
    CIDREL_ASSERT(parser.get_partial_bytes() <= kMaxPartialBytes);
  }
}

}  // namespace
}  // namespace cidrel

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  cidrel::decode_datagrams({reinterpret_cast<const char*>(data), size});
  return 0;
}
