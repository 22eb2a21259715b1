#include "net/path_prober.h"

#include <algorithm>
#include <utility>

#include "net/network_options.h"

namespace cidrel {
namespace {

// For Ethernet with a tunnel, for the least MTU of IPv6 without and with one, and for the rest.
constexpr size_t kFallbackSizes[] = {1350, 1232, 1024, kMinDatagramBytes};

}  // namespace

PathProber::PathProber(size_t max_datagram_size, ProbeSender send_probe)
    : sizes_{max_datagram_size},
      send_probe_(std::move(send_probe)),
      datagram_size_(max_datagram_size) {
  for (const size_t size : kFallbackSizes) {
    if (size < max_datagram_size) sizes_.push_back(size);
  }
}

void PathProber::record_datagram(MonotonicTime now, PeerId peer) {
  const auto [entry, is_new] = paths_.try_emplace(peer.value);
  Path& path = entry->second;
  if (is_new) path = {now, std::vector<uint32_t>(sizes_.size())};
  if (now - std::exchange(path.receive_time, now) > kSparseInterval &&
      datagram_size_ == sizes_.front())
    path.round_time = now;
  if (now - path.round_time < kProbeInterval) return;
  path.round_time = now;
  send_round(peer, path);
  erase_if(paths_,
           [now](const auto& other) { return now - other.second.round_time > kPathTimeout; });
  update_datagram_size();
}

void PathProber::record_echo(PeerId peer, size_t datagram_size) {
  const auto entry = paths_.find(peer.value);
  if (entry == paths_.end()) return;
  std::vector<uint32_t>& round_counts = entry->second.round_counts;
  const bool ends_round = datagram_size == sizes_.back();
  bool is_undecided = false;
  for (size_t index = 0; index < sizes_.size(); ++index) {
    uint32_t& count = round_counts[index];
    if (sizes_[index] <= datagram_size) {
      count = 0;
    } else if (ends_round && count <= kFailedRoundCount) {
      ++count;
      is_undecided |= count > 1 && count <= kFailedRoundCount;
    }
  }
  // Rounds follow at once while a size is missing, so it fails within a few round trips.
  if (is_undecided) send_round(peer, entry->second);
  update_datagram_size();
}

void PathProber::send_round(PeerId peer, const Path& path) const {
  if (sizes_.size() == 1) return;
  const bool has_largest_returned = path.round_counts.front() <= 1;
  for (const size_t size : sizes_) {
    if (!has_largest_returned || size == sizes_.front() || size == sizes_.back()) {
      send_probe_(peer, size);
    }
  }
}

void PathProber::update_datagram_size() {
  size_t index = 0;
  for (const auto& [peer, path] : paths_) {
    // The count of the smallest size is always 0.
    for (; path.round_counts[index] > kFailedRoundCount; ++index) limiting_peer_ = PeerId{peer};
  }
  datagram_size_ = sizes_[index];
}

}  // namespace cidrel
