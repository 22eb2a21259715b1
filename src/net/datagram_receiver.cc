#include "net/datagram_receiver.h"

#include <algorithm>

#include "clock/software_clock.h"
#include "net/framing.h"
#include "net/record_buffer.h"

namespace cidrel {
namespace {

constexpr size_t kMaxCipherCount = 4096;

// Every message of release 0.1.0 begins with its version. Returns 0 for a fragment.
uint8_t read_old_message_version(const DatagramHeader& header, std::span<char> decrypted_datagram) {
  const ByteView message =
      peek_first_message({&decrypted_datagram[sizeof(DatagramHeader)],
                          decrypted_datagram.size() - get_overhead_bytes(header)});
  if (message.empty()) return 0;
  return message.front() == 4 ? 4 : 5;
}

}  // namespace

void DatagramReceiver::receive_datagrams(const UdpSocket& socket, bool excludes_queue_time,
                                         Bytes& records) {
  const auto append_datagram = [&](const SocketAddress& source, std::span<char> datagram,
                                   Duration queue_time) {
    ReceivedDatagram record = open_datagram(datagram);
    record.source = source;
    record.arrival_time = read_monotonic_time() - (excludes_queue_time ? queue_time : 0ns);
    append_sized_record(records, record,
                        record.rejection ? ByteView()
                                         : ByteView(&datagram[sizeof(DatagramHeader)],
                                                    datagram.size() - kDatagramOverheadBytes));
  };
  reader_.receive_datagrams(socket, std::ref(append_datagram));
}

ReceivedDatagram DatagramReceiver::open_datagram(std::span<char> datagram) {
  ReceivedDatagram record;
  std::copy_n(datagram.data(), std::min(datagram.size(), sizeof(record.header)),
              reinterpret_cast<char*>(&record.header));
  const KeyRing& key_ring = key_ring_.get_key_ring();
  record.rejection = check_header(key_ring, record.header, datagram.size());
  if (!record.rejection && !decrypt_datagram(key_ring, record.header, datagram)) {
    record.rejection = Rejection::kNotAuthentic;
  }
  if (record.header.version == 1 && key_ring.find_key(record.header.key_id) != nullptr) {
    // Release 0.1.0 derives other keys for proxies.
    record.old_message_version =
        record.rejection ? 4 : read_old_message_version(record.header, datagram);
    record.rejection = Rejection::kOldRelease;
  }
  return record;
}

std::optional<Rejection> DatagramReceiver::check_header(const KeyRing& key_ring,
                                                        const DatagramHeader& header,
                                                        size_t datagram_size) const {
  if (header.version != kDatagramVersion && header.version != 1) return Rejection::kUnknownVersion;
  if (datagram_size < get_overhead_bytes(header)) return Rejection::kTruncated;
  if (header.cluster_tag != get_short_cluster_tag(key_ring)) return Rejection::kWrongCluster;
  if (key_ring.find_key(header.key_id) == nullptr) return Rejection::kUnknownKey;
  if (header.sender < kProxyBit && header.sender >= identity_.replica_count) {
    return Rejection::kMalformed;
  }
  const bool is_addressed_here =
      identity_.node_id >= kProxyBit
          ? header.destination == get_proxy_destination(identity_.session)
          : header.destination < kProxyBit && (header.destination >> identity_.node_id & 1) != 0;
  if (!is_addressed_here) return Rejection::kWrongDestination;
  return std::nullopt;
}

bool DatagramReceiver::decrypt_datagram(const KeyRing& key_ring, const DatagramHeader& header,
                                        std::span<char> datagram) {
  if (const auto entry = ciphers_.find(header.session); entry != ciphers_.end()) [[likely]] {
    const DatagramHeader& cached = entry->second.header;
    if (cached.sender == header.sender && cached.key_id == header.key_id &&
        cached.get_rekey_count() == header.get_rekey_count()) [[likely]] {
      return entry->second.cipher.decrypt_datagram(header, datagram);
    }
  }
  DatagramCipher cipher(derive_session_key(*key_ring.find_key(header.key_id), header));
  if (!cipher.decrypt_datagram(header, datagram)) return false;
  if (ciphers_.size() >= kMaxCipherCount) ciphers_.clear();
  ciphers_.insert_or_assign(header.session, SessionCipher{header, std::move(cipher)});
  return true;
}

}  // namespace cidrel
