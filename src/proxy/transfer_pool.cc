#include "proxy/transfer_pool.h"

#include <algorithm>
#include <array>

#include "base/prefetch.h"

namespace cidrel {
namespace {

constexpr size_t kGroupsPerThread = 4;
constexpr size_t kReadsPerWrite = 4;  // The ratio of their costs.
constexpr size_t kMaxGroupBytes = size_t{256} << 10;
constexpr size_t kPrefetchBytes = 768;

}  // namespace

TransferPool::TransferPool(TaskRunnerFactory& runner_factory, size_t thread_count,
                           CompletionHandler handler)
    : handler_(std::move(handler)),
      groups_(thread_count * kGroupsPerThread),
      workers_(thread_count) {
  for (Group& group : groups_) free_groups_.push_back(&group);
  for (Worker& worker : workers_) {
    worker.runner = runner_factory.create_runner("client-io", TaskPriority::kLatencySensitive);
  }
}

bool TransferPool::is_group_full() const {
  return free_groups_.back()->buffer.size() >= kMaxGroupBytes;
}

void TransferPool::add_read(TcpStream& stream, size_t max_size) {
  free_groups_.back()->jobs.push_back({&stream, stream.get_socket(), 0, max_size, {}});
}

void TransferPool::add_write(TcpStream& stream, ByteView output) {
  Group& group = *free_groups_.back();
  group.jobs.push_back({&stream, stream.get_socket(), group.buffer.size(), output.size(), {}});
  group.buffer.append(output);
}

void TransferPool::add_shared_write(TcpStream& stream, SharedOutput output) {
  free_groups_.back()->jobs.push_back(
      {&stream, stream.get_socket(), output.offset, 0, {}, std::move(output.reply)});
}

void TransferPool::start_group(TransferKind kind) {
  Group& group = *free_groups_.back();
  if (group.jobs.empty()) return;
  free_groups_.pop_back();
  const size_t cost = group.jobs.size() * (kind == TransferKind::kRead ? 1 : kReadsPerWrite);
  Worker& worker = *std::ranges::min_element(workers_, {}, &Worker::pending_cost);
  worker.pending_cost += cost;
  worker.runner->submit(
      [&group, kind] { kind == TransferKind::kRead ? read_streams(group) : write_streams(group); },
      [this, &group, &worker, kind, cost] {
        worker.pending_cost -= cost;
        // Another core has written all of these.
        for (const Job& job : group.jobs) prefetch_object(job);
        for (const Job& job : group.jobs) prefetch_object(*job.stream);
        for (const Job& job : group.jobs) {
          if (kind == TransferKind::kRead)
            prefetch_bytes(ByteView(group.buffer).substr(job.offset, kPrefetchBytes));
          handler_(job.socket, kind, job.transfer,
                   kind == TransferKind::kRead
                       ? ByteView(group.buffer).substr(job.offset, job.transfer.size)
                       : ByteView());
        }
        group.jobs.clear();
        group.buffer.clear();
        free_groups_.push_back(&group);
      });
}

void TransferPool::read_streams(Group& group) {
  std::array<char, kMaxTransferBytes> input;
  for (Job& job : group.jobs) {
    // A stream that is skipped stays readable, so its owner queues it again.
    job.transfer = group.buffer.size() >= kMaxGroupBytes
                       ? Transfer{StreamState::kBlocked}
                       : job.stream->read({input.data(), std::min(job.size, input.size())});
    job.offset = group.buffer.size();
    group.buffer.append(input.data(), job.transfer.size);
  }
}

void TransferPool::write_streams(Group& group) {
  for (Job& job : group.jobs) {
    job.transfer = job.shared_reply
                       ? write_shared_reply(job)
                       : job.stream->write(ByteView(group.buffer).substr(job.offset, job.size));
  }
}

Transfer TransferPool::write_shared_reply(const Job& job) {
  size_t offset = job.offset;
  while (offset < job.shared_reply->get_size()) {
    Transfer transfer =
        job.stream->write(job.shared_reply->get_bytes_at(offset).substr(0, kMaxTransferBytes));
    if (transfer.state != StreamState::kOpen) {
      // The next write reports a full socket again.
      if (transfer.state == StreamState::kBlocked && offset > job.offset) break;
      return transfer;
    }
    offset += transfer.size;
  }
  return {.size = offset - job.offset};
}

}  // namespace cidrel
