#include "storage/transfer/source_selector.h"

#include <algorithm>

#include "base/coverage.h"
#include "base/replica_names.h"

namespace cidrel {
namespace {

constexpr uint32_t kMaxLaggingRounds = 10;

bool lacks_checkpoint(const Result<Manifest>& manifest) {
  return !manifest && manifest.get_error().error_number == EAGAIN;
}

}  // namespace

Result<SourceSelector::Choice> SourceSelector::pin_checkpoint(const TransferRequest& request,
                                                              LogIndex downloaded_index) {
  const LogIndex useful_index = std::min(request.minimum_index, downloaded_index + 1);
  const auto pin_useful_checkpoint = [&](ReplicaIndex source) {
    return pin_remote_checkpoint(environment_, source, useful_index, request.requests_checkpoint);
  };
  // A request omits the peers whose heartbeats have stopped. Each call to one would time out.
  if (current_source_ && std::ranges::count(request.sources, *current_source_) == 0)
    record_failure();
  if (current_source_ && lagging_round_count_ < kMaxLaggingRounds) {
    Result<Manifest> manifest = pin_useful_checkpoint(*current_source_);
    const bool is_lagging = !manifest || manifest->get_index() < request.minimum_index;
    lagging_round_count_ = is_lagging ? lagging_round_count_ + 1 : 0;
    const bool is_unanswered = !manifest && is_unanswered_call(manifest.get_error());
    unanswered_call_count_ = is_unanswered ? unanswered_call_count_ + 1 : 0;
    if (manifest) return Choice{*current_source_, *std::move(manifest)};
    if (is_unanswered ? unanswered_call_count_ < kMaxUnansweredCalls : lacks_checkpoint(manifest)) {
      return manifest.get_error();
    }
    record_failure();
  }

  std::vector<ReplicaIndex> sources = request.sources;
  std::ranges::stable_sort(sources, {}, [this](ReplicaIndex source) {
    const auto failure = std::ranges::find(failed_sources_, source);
    return failure == failed_sources_.end() ? -1 : failure - failed_sources_.begin();
  });
  Error error{"there is no source"};
  std::vector<ReplicaIndex> lagging_sources;
  for (const ReplicaIndex source : sources) {
    // Otherwise a failing source with a recent checkpoint would be chosen again and again.
    auto manifest = pin_remote_checkpoint(environment_, source, request.minimum_index,
                                          request.requests_checkpoint && !failed_sources_.empty());
    if (manifest) return record_choice(source, *std::move(manifest));
    if (lacks_checkpoint(manifest)) {
      lagging_sources.insert(
          source == current_source_ ? lagging_sources.begin() : lagging_sources.end(), source);
    }
    error = make_error("{}: {}", describe_replica(source), manifest.get_error().message);
  }
  for (const ReplicaIndex source : lagging_sources) {
    if (auto manifest = pin_useful_checkpoint(source))
      return record_choice(source, *std::move(manifest));
  }
  return error;
}

SourceSelector::Choice SourceSelector::record_choice(ReplicaIndex source, Manifest manifest) {
  if (current_source_ && source != current_source_) {
    CIDREL_PROBE("transfer.lagging_source_replaced");
    release_remote_checkpoint(environment_, *current_source_);
  }
  current_source_ = source;
  lagging_round_count_ = unanswered_call_count_ = 0;
  return {source, std::move(manifest)};
}

void SourceSelector::record_failure() {
  if (!current_source_) return;
  CIDREL_PROBE("transfer.source_failed");
  std::erase(failed_sources_, *current_source_);
  failed_sources_.push_back(*std::exchange(current_source_, std::nullopt));
}

void SourceSelector::release_source() {
  if (current_source_) release_remote_checkpoint(environment_, *current_source_);
  failed_sources_.clear();
}

}  // namespace cidrel
