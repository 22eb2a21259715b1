#include "bench/load_runner.h"

#include <fcntl.h>

#include <algorithm>
#include <thread>

#include "bench/process.h"
#include "bench/worker.h"
#include "clock/software_clock.h"
#include "net/core_reservation.h"

namespace cidrel::bench {
namespace {

constexpr int kPipeBytes = 1 << 20;
// The parent polls, because waking it would cost a worker more than its write.
constexpr Duration kReadInterval = 4ms;
constexpr Duration kStartDelay = 20ms;

struct WorkerHandle {
  std::unique_ptr<ChildProcess> process;
  Descriptor pipe;
  Bytes partial_record;
  bool is_ready = false;
  AttemptRecord progress;
};

Result<WorkerHandle> start_worker(const LoadPlan& plan, size_t index,
                                  const WorkerControl& control) {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_NONBLOCK | O_CLOEXEC) != 0) {
    return make_system_error(errno, "cannot create a pipe");
  }
  WorkerHandle worker{.pipe = Descriptor(ends[0])};
  const Descriptor write_end(ends[1]);
  ::fcntl(write_end.get(), F_SETPIPE_SZ, kPipeBytes);
  const auto body = [&] {
    auto reservation = plan.reserves_cores ? CoreReservation::try_acquire() : nullptr;
    run_worker(plan, index, control, write_end.get());
    reservation.reset();
    // The process stays, so that its CPU time can still be read.
    ::close(write_end.get());
    ::pause();
  };
  CIDREL_ASSIGN_OR_RETURN(worker.process, ChildProcess::start(body));
  return worker;
}

// Returns the number of bytes read.
Result<size_t> read_records(WorkerHandle& worker, std::span<char> buffer, LoadObserver& observer) {
  // A pipe is locked during a read, so each is short enough not to stall the worker's write.
  constexpr size_t kMaxReadBytes = size_t{16} << 10;
  const size_t partial_size = worker.partial_record.copy(buffer.data(), buffer.size());
  size_t size = partial_size;
  ssize_t read_size = 1;
  while (read_size > 0 && size + kMaxReadBytes <= buffer.size()) {
    read_size = ::read(worker.pipe.get(), &buffer[size], kMaxReadBytes);
    size += std::max<ssize_t>(read_size, 0);
  }
  Status status;
  const ByteView records(buffer.data(), size);
  worker.partial_record =
      records.substr(visit_records(records, [&](const AttemptRecord& record, ByteView payload) {
        if (record.type == RecordType::kProgress) {
          worker.progress = record;
        } else if (record.type == RecordType::kReady) {
          worker.is_ready = true;
        } else if (record.type == RecordType::kFailure) {
          status = Error{std::string(payload)};
        } else {
          observer.handle_record(record, payload);
        }
      }));
  CIDREL_RETURN_IF_ERROR(status);
  if (read_size == 0) {
    if (!worker.progress.is_final) return make_error("a worker process ended unexpectedly");
    worker.pipe = {};
  }
  return size - partial_size;
}

}  // namespace

Status run_load(const LoadPlan& plan, LoadObserver& observer) {
  const std::shared_ptr<WorkerControl> control = allocate_shared_array<WorkerControl>(1);
  std::vector<WorkerHandle> workers(plan.worker_count);
  std::vector<pid_t> pids;
  for (WorkerHandle& worker : workers) {
    CIDREL_ASSIGN_OR_RETURN(worker, start_worker(plan, pids.size(), *control));
    pids.push_back(worker.process->get_pid());
  }

  std::vector<char> buffer(kPipeBytes);
  MonotonicTime next_placement_time;
  for (bool is_running = true; is_running;) {
    is_running = false;
    size_t max_read_size = 0;
    const MonotonicTime now = read_monotonic_time();
    if (now >= next_placement_time) {
      avoid_reserved_cores();
      next_placement_time = now + 250ms;
    }
    MonotonicTime send_time = now;
    MonotonicTime receive_time = now;
    for (WorkerHandle& worker : workers) {
      if (!worker.pipe.is_open()) continue;
      CIDREL_ASSIGN_OR_RETURN(const size_t size, read_records(worker, buffer, observer));
      max_read_size = std::max(max_read_size, size);
      is_running = true;
      send_time = std::min(send_time, worker.progress.send_time);
      receive_time = std::min(receive_time, worker.progress.receive_time);
    }
    if (control->start_time.load() != MonotonicTime()) {
      control->should_stop = is_interrupted();
      control->is_paused = plan.is_preload && observer.is_backlogged();
      CIDREL_RETURN_IF_ERROR(observer.handle_progress(send_time, receive_time));
    } else if (is_interrupted()) {
      return make_error("interrupted before the load began");
    } else if (std::ranges::all_of(workers, &WorkerHandle::is_ready)) {
      control->start_time = now + kStartDelay;
      observer.handle_start(now + kStartDelay, pids);
    }
    if (max_read_size < buffer.size() / 4) std::this_thread::sleep_for(kReadInterval);
  }
  return {};
}

}  // namespace cidrel::bench
