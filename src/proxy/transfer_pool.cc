#include "proxy/transfer_pool.h"

#include <array>

namespace cidrel {
namespace {

constexpr size_t kMaxGroupJobs = 128;
constexpr size_t kMaxGroupBytes = size_t{256} << 10;
constexpr size_t kMaxReadBytes = size_t{64} << 10;

}  // namespace

TransferPool::TransferPool(TaskRunnerFactory& runner_factory, size_t thread_count,
                           CompletionHandler handler)
    : handler_(std::move(handler)), workers_(thread_count) {
  for (Worker& worker : workers_) {
    worker.runner = runner_factory.create_runner("client-io", TaskPriority::kLatencySensitive);
    idle_workers_.push_back(&worker);
  }
}

bool TransferPool::is_group_full() const {
  const Worker& worker = *idle_workers_.back();
  return worker.jobs.size() == kMaxGroupJobs || worker.buffer.size() >= kMaxGroupBytes;
}

void TransferPool::add_read(TcpStream& stream, size_t max_size) {
  idle_workers_.back()->jobs.push_back({&stream, stream.get_socket(), 0, max_size, {}});
}

void TransferPool::add_write(TcpStream& stream, ByteView output) {
  Worker& worker = *idle_workers_.back();
  worker.jobs.push_back({&stream, stream.get_socket(), worker.buffer.size(), output.size(), {}});
  worker.buffer.append(output);
}

void TransferPool::start_group(TransferKind kind) {
  Worker& worker = *idle_workers_.back();
  if (worker.jobs.empty()) return;
  idle_workers_.pop_back();
  worker.runner->submit(
      [&worker, kind] {
        kind == TransferKind::kRead ? read_streams(worker) : write_streams(worker);
      },
      [this, &worker, kind] {
        for (const Job& job : worker.jobs) {
          handler_(job.socket, kind, job.transfer,
                   ByteView(worker.buffer).substr(job.offset, job.transfer.size));
        }
        worker.jobs.clear();
        worker.buffer.clear();
        idle_workers_.push_back(&worker);
      });
}

void TransferPool::read_streams(Worker& worker) {
  std::array<char, kMaxReadBytes> input;
  for (Job& job : worker.jobs) {
    // A stream that is skipped stays readable, so its owner queues it again.
    job.transfer = worker.buffer.size() >= kMaxGroupBytes
                       ? Transfer{StreamState::kBlocked}
                       : job.stream->read({input.data(), std::min(job.size, input.size())});
    job.offset = worker.buffer.size();
    worker.buffer.append(input.data(), job.transfer.size);
  }
}

void TransferPool::write_streams(Worker& worker) {
  for (Job& job : worker.jobs) {
    job.transfer = job.stream->write(ByteView(worker.buffer).substr(job.offset, job.size));
  }
}

}  // namespace cidrel
