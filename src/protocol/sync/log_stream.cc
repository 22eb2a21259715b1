#include "protocol/sync/log_stream.h"

#include <algorithm>
#include <utility>

#include "base/logging.h"

namespace cidrel {
namespace {

// Pages are stored in order, so the window must cover the slowest read of a round.
constexpr size_t kMinSlotCount = 12;
constexpr size_t kMaxSlotCount = 32;
// The own disk serves the execution unless a peer's page would arrive this much sooner.
constexpr Duration kRemoteReadPenalty = 400ms;
constexpr uint64_t kMinPageBytes = 4 << 10;
// Each page costs a call, a search and a flush, so a small `log_memory_bytes` must not reduce it to
// a single entry.
constexpr uint64_t kMinEntriesPerPage = 32;
constexpr uint64_t kMaxRaisedPageBytes = 512 << 10;
constexpr Duration kRetryInterval = 20ms;
// A read is overdue after this time plus four times the duration of recent reads.
constexpr Duration kMinOverdueDelay = 200ms;
// A lost SYN delays a call by 1 s.
constexpr Duration kLastHolderDelay = 1s;
// A holder that has just started may refuse calls for this many rounds.
constexpr uint32_t kMaxTransientRounds = 10;

}  // namespace

uint64_t LogStream::choose_page_bytes(uint64_t entry_bytes) const {
  const uint64_t min_bytes =
      std::clamp(kMinEntriesPerPage * entry_bytes, kMinPageBytes, kMaxRaisedPageBytes);
  return std::clamp(context_.options.log_memory_bytes / kMinSlotCount, min_bytes, kMaxLogPageBytes);
}

// A slot holds its page twice, as entries and as a frame.
size_t LogStream::get_max_slot_count() const {
  return std::clamp<size_t>(context_.options.log_memory_bytes / 2 / page_bytes_, kMinSlotCount,
                            kMaxSlotCount);
}

ReplicaMask LogStream::find_holders(LogIndex index) const {
  const ReplicaMask peers = context_.peers.select([&](const Peer& peer) {
    return peer.is_alive(context_.now.monotonic) && peer.heartbeat.stored_index >= index &&
           get_epoch(peer.heartbeat.commit_view) == get_epoch(context_.get_view());
  });
  return peers | (index <= context_.log.get_stored_index() ? get_mask(context_.self) : 0);
}

void LogStream::poll(LogIndex last_index) {
  for (size_t index = 0; index < slots_.size(); ++index) collect_read(index);
  abandon_overtaken_read();
  while (slots_.size() < get_max_slot_count() && end_index_ <= last_index) {
    const uint64_t entry_count = std::min(entries_per_page_, last_index + 1 - end_index_);
    // A short page costs its source nearly as many reads as a full one.
    if (entry_count < entries_per_page_ && !slots_.empty()) break;
    slots_.push_back({end_index_, end_index_ + entry_count - 1});
    end_index_ = end_index_ + entry_count;
  }
  for (size_t index = 0; index < std::min(slots_.size(), get_max_slot_count()); ++index) {
    // The estimate may have fallen since the slot was added.
    if (!slots_[index].page && !slots_[index].outcome &&
        slots_[index].last_index - slots_[index].first_index > 2 * entries_per_page_) {
      split_slot(index, slots_[index].first_index + entries_per_page_ - 1);
    }
    Slot& slot = slots_[index];
    if (!slot.page && !slot.outcome && context_.is_due(slot.retry_time)) start_read(slot);
    if (!slot.page && slot.failed_round_count > 0) break;
  }
}

void LogStream::collect_read(size_t slot_index) {
  Slot& slot = slots_[slot_index];
  if (!slot.outcome) return;
  const bool is_local = slot.source == context_.self;
  if (!*slot.outcome) {
    return is_local ? abandon_slow_local_read(slot) : abandon_overdue_read(slot);
  }
  Result<LogPage> page = std::move(**std::exchange(slot.outcome, nullptr));
  // An accepted loss may have abandoned entries that were committed in an earlier epoch.
  if (!page || (!is_local && get_epoch(page->range.view) != get_epoch(context_.get_view()))) {
    if (is_local && slot.failed_round_count == 0) {
      log_event(LogLevel::kError, "log_read_failed", "{}", page.get_error().message);
    }
    slot.failed_sources |= get_mask(slot.source);
    const int error_number = page ? ENOENT : page.get_error().error_number;
    if (error_number == ETIMEDOUT) {
      slot.has_timeout = true;
      health_->record_missing_answer(slot.source);
      // Otherwise each unresponsive holder would add a call timeout to each round.
      if (is_refused_by_responsive_holders(slot)) slot.failed_round_count += kMaxTransientRounds;
    } else if (error_number != ENOENT && error_number != EBADMSG) {
      slot.has_transient_failure = true;
      if (!is_local && !context_.peers[slot.source].is_alive(context_.now.monotonic))
        health_->record_missing_answer(slot.source);
    } else {
      slot.refusing_sources |= get_mask(slot.source);
    }
    return;
  }
  // A page has no log ID, so that of a peer without heartbeats might belong to another log.
  if (!is_local && slot.failed_round_count >= kMaxTransientRounds &&
      !context_.peers[slot.source].is_alive(context_.now.monotonic)) {
    slot.failed_sources |= get_mask(slot.source);
    return;
  }
  successful_sources_ |= get_mask(slot.source);
  const LogRange range = page->range;
  const Duration duration = context_.now.monotonic - slot.read_time;
  health_->record_duration(context_.now.monotonic, slot.source, duration);
  read_duration_ = std::max(duration, read_duration_ * 7 / 8);
  page_bytes_ = choose_page_bytes(page->entries.size() / (range.last.index - range.previous.index));
  // A page should end at its last index, and not at its size, which takes another read.
  entries_per_page_ = std::max<uint64_t>(
      (range.last.index - range.previous.index) * page_bytes_ * 7 / 8 / page->entries.size(), 1);
  slot.page = *std::move(page);
  split_slot(slot_index, range.last.index);
}

bool LogStream::is_refused_by_responsive_holders(const Slot& slot) const {
  const ReplicaMask responsive_holders =
      find_holders(slot.first_index) & ~get_unresponsive_sources() & ~get_mask(context_.self);
  return responsive_holders != 0 && (responsive_holders & ~slot.failed_sources) == 0 &&
         !slot.has_transient_failure;
}

Duration LogStream::get_overdue_delay(ReplicaIndex source) const {
  return kMinOverdueDelay +
         4 * std::max(read_duration_, context_.peers[source].round_trip.get_median());
}

// A call that the network drops fails only after seconds, even if the peer's heartbeats arrive.
void LogStream::abandon_overdue_read(Slot& slot) {
  const Peer& peer = context_.peers[slot.source];
  if (!peer.is_alive(context_.now.monotonic) && slot.failed_round_count < kMaxTransientRounds)
    return slot.outcome.reset();
  if (!context_.is_due(slot.read_time + get_overdue_delay(slot.source))) return;
  health_->record_missing_answer(slot.source);
  if ((find_holders(slot.first_index) & ~slot.failed_sources & ~get_unresponsive_sources()) != 0) {
    slot.outcome.reset();
  }
}

// The own disk gets the first reads of a stream, and no page after them can be executed sooner.
void LogStream::abandon_slow_local_read(Slot& slot) {
  const ReplicaMask peers = find_holders(slot.first_index) & ~get_mask(context_.self) &
                            ~slot.failed_sources & ~get_unresponsive_sources();
  if (peers == 0 || slot.slow_sources != 0 ||
      !context_.is_due(slot.read_time + 2 * kRemoteReadPenalty)) {
    return;
  }
  health_->record_duration(context_.now.monotonic, context_.self,
                           context_.now.monotonic - slot.read_time);
  slot.slow_sources = get_mask(context_.self);
  slot.outcome.reset();
}

// Otherwise the slowest source would set the rate of all. Its read still counts as pending, so it
// gets fewer new ones.
void LogStream::abandon_overtaken_read() {
  if (slots_.empty()) return;
  Slot& slot = slots_.front();
  if (!slot.outcome || slot.source == context_.self || slot.slow_sources != 0) return;
  const auto overtaking_count = std::ranges::count_if(
      slots_, [&](const Slot& later) { return later.page && later.source != slot.source; });
  if (std::cmp_less(overtaking_count, get_max_slot_count() - kMaxPageReadsPerReplica)) return;
  slot.slow_sources = get_mask(slot.source);
  health_->record_missing_answer(slot.source);
  slot.outcome.reset();
}

void LogStream::split_slot(size_t slot_index, LogIndex last_index) {
  Slot& slot = slots_[slot_index];
  if (last_index >= slot.last_index) return;
  const Slot remainder{last_index + 1, std::exchange(slot.last_index, last_index)};
  slots_.insert(slots_.begin() + static_cast<ptrdiff_t>(slot_index) + 1, remainder);
}

std::optional<ReplicaIndex> LogStream::choose_source(ReplicaMask sources) const {
  std::optional<ReplicaIndex> source;
  Duration shortest_wait = Duration::max();
  Duration busy_disk_wait = Duration::max();
  for_each_replica(sources, [&](ReplicaIndex replica) {
    const size_t pending_count = context_.page_source.count_pending_reads(replica);
    const bool is_detour = replica != context_.self && contains_replica(sources, context_.self);
    const Duration wait = static_cast<int64_t>(pending_count + 1) *
                              (health_->get_duration(context_.now.monotonic, replica) + 1ms) +
                          (is_detour ? kRemoteReadPenalty : 0ns);
    if (pending_count >= kMaxPageReadsPerReplica) {
      if (replica == context_.self) busy_disk_wait = wait;
    } else if (wait < shortest_wait) {
      shortest_wait = wait;
      source = replica;
    }
  });
  return shortest_wait < busy_disk_wait ? source : std::nullopt;
}

void LogStream::start_read(Slot& slot) {
  const ReplicaMask holders = find_holders(slot.first_index);
  ReplicaMask sources = holders & ~slot.failed_sources;
  // Their timeouts must not delay a state transfer, so they are asked only after its request, or
  // instead of an unresponsive source: abandon_overdue_read() counts them as alternatives.
  const ReplicaMask one_way_peers = context_.peers.find_one_way_peers(holders, context_.self);
  if (slot.failed_round_count < kMaxTransientRounds &&
      (sources & ~one_way_peers & get_unresponsive_sources()) == 0) {
    sources &= ~one_way_peers | (successful_sources_ & ~get_unresponsive_sources());
  }
  // is_absent_from_all_peers() needs a call to each peer whose heartbeats do not arrive.
  if (sources == 0 && slot.failed_round_count >= kMaxTransientRounds) {
    const ReplicaMask silent_peers = context_.peers.select(
        [&](const Peer& peer) { return !peer.is_alive(context_.now.monotonic); });
    sources = silent_peers & ~slot.failed_sources & ~slot.refusing_sources;
  }
  if (sources == 0) {
    slot.failed_round_count += slot.has_transient_failure ? 1
                               : slot.has_timeout         ? kMaxTransientRounds / 2
                                                          : kMaxTransientRounds;
    slot.has_transient_failure = slot.has_timeout = false;
    slot.failed_sources = 0;
    slot.retry_time = context_.now.monotonic + kRetryInterval;
    return context_.wake_at(slot.retry_time);
  }
  const auto prefer_sources = [&](ReplicaMask preferred) {
    if ((sources & preferred) != 0) sources &= preferred;
  };
  if (slot.slow_sources == get_mask(context_.self) &&
      (sources & ~slot.slow_sources & ~get_unresponsive_sources()) != 0) {
    sources &= ~slot.slow_sources;
  }
  const ReplicaMask own_disk = sources & get_mask(context_.self);
  sources &= ~own_disk;
  if (own_disk != 0) sources &= ~get_unresponsive_sources();
  prefer_sources(~get_unresponsive_sources());
  prefer_sources(~slot.slow_sources);
  // A replica that lags has a busy or a slow disk.
  prefer_sources(
      context_.peers.select([](const Peer& peer) { return !peer.heartbeat.is_lagging; }));
  // If every commit needs each of the sources, the leader shares the load.
  if (count_replicas(sources) > context_.quorums.get_majority())
    prefer_sources(~get_mask(context_.get_leader()));

  const std::optional<ReplicaIndex> source = choose_source(sources | own_disk);
  if (!source) return;
  slot.source = *source;
  slot.outcome = std::make_shared<std::optional<Result<LogPage>>>();
  slot.read_time = context_.now.monotonic;
  context_.page_source.read_page(
      slot.source, {slot.first_index, slot.last_index, page_bytes_},
      [outcome = slot.outcome, health = health_, source = slot.source](Result<LogPage> page) {
        if (page) health->record_answer(source);
        *outcome = std::move(page);
      });
}

std::optional<LogPage> LogStream::pop_page() {
  if (slots_.empty() || !slots_.front().page) return std::nullopt;
  std::optional<LogPage> page = std::move(slots_.front().page);
  slots_.pop_front();
  // The next poll starts another read.
  context_.wake_at(context_.now.monotonic);
  return page;
}

bool LogStream::is_absent_from_all_peers() const {
  if (!has_exhausted_holders()) return false;
  const Slot& slot = slots_.front();
  const ReplicaMask silent_peers = context_.peers.select(
      [&](const Peer& peer) { return !peer.is_alive(context_.now.monotonic); });
  const ReplicaMask possible_holders = find_holders(slot.first_index) | silent_peers;
  const ReplicaMask undecided_peers =
      possible_holders & context_.peers.get_all() & ~slot.refusing_sources;
  // An unreachable minority must not block a transfer that the majority needs to commit.
  return (undecided_peers & ~get_unresponsive_sources()) == 0 &&
         count_replicas(undecided_peers) < context_.quorums.get_majority();
}

bool LogStream::awaits_unresponsive_holder() const {
  if (slots_.empty()) return false;
  const Slot& slot = slots_.front();
  return slot.outcome && slot.source != context_.self && is_refused_by_responsive_holders(slot) &&
         context_.is_due(slot.read_time + get_overdue_delay(slot.source) + kLastHolderDelay);
}

bool LogStream::has_exhausted_holders() const {
  return !slots_.empty() && !slots_.front().page &&
         slots_.front().failed_round_count >= kMaxTransientRounds;
}

}  // namespace cidrel
