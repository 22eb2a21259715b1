#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <map>
#include <thread>

#include "clock/software_clock.h"
#include "net/rpc_channel.h"
#include "net/rpc_server.h"
#include "os/threads.h"

// clang-format off
#include <boost/asio/io_context.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
// clang-format on

// The threads of an RpcServer.

namespace cidrel {

// Threads that run one io_context until stop().
class ThreadPool {
 public:
  asio::io_context& get_context() { return context_; }

  void start(std::string_view name, size_t thread_count) {
    while (threads_.size() < thread_count) {
      threads_.emplace_back([this, name] {
        set_thread_name(name);
        const auto work_guard = asio::make_work_guard(context_);
        context_.run();
      });
    }
  }

  void stop() {
    context_.stop();
    threads_.clear();
  }

 private:
  asio::io_context context_;
  std::vector<std::jthread> threads_;
};

// The threads of one bulk method. A call holds one from its handler's start until its response has
// been sent. So each thread's heap has at most one response. Hosts that have recently been slow to
// take a response leave some threads to the others. Only the I/O thread uses this class.
class BulkWorkers {
 public:
  struct Worker {
    ThreadPool pool;
    bool is_busy = false;
    asio::ip::address host;
    RpcChannel* writing_channel = nullptr;
    MonotonicTime write_start_time;
    uint64_t written_bytes = 0;
    MonotonicTime progress_time;  // When `written_bytes` last changed.
  };

  // Serves callers in the order of their arrival, except those of slow hosts at their limit.
  asio::awaitable<Worker*> acquire_worker(asio::io_context& io_context, asio::ip::address host) {
    Waiter waiter{asio::steady_timer(io_context), host};
    waiters_.push_back(&waiter);
    assign_workers();
    while (waiter.worker == nullptr) {
      if (waiters_.front() == &waiter) close_stalled_channels();
      boost::system::error_code cancellation;
      waiter.timer.expires_after(kTimeoutCheckInterval);
      co_await waiter.timer.async_wait(asio::redirect_error(asio::use_awaitable, cancellation));
    }
    waiter.worker->pool.start("rpc-bulk", 1);
    co_return waiter.worker;
  }

  void release_worker(Worker& worker) {
    update_slow_hosts();
    worker.writing_channel = nullptr;
    worker.is_busy = false;
    assign_workers();
  }

  void stop() {
    for (Worker& worker : workers_) worker.pool.stop();
  }

 private:
  // While calls wait for a thread, a caller that accepts no byte of its response for this long is
  // disconnected.
  static constexpr Duration kWriteStallTimeout = 1s;
  static constexpr Duration kTimeoutCheckInterval = 100ms;
  // A host counts as slow for kSlowHostRetention after a response has taken kSlowWriteDuration.
  static constexpr Duration kSlowWriteDuration = 500ms;
  static constexpr Duration kSlowHostRetention = 1min;

  struct Waiter {
    asio::steady_timer timer;
    asio::ip::address host;
    Worker* worker = nullptr;
  };

  void update_slow_hosts() {
    const MonotonicTime now = read_monotonic_time();
    std::erase_if(slow_hosts_, [now](const auto& entry) { return entry.second <= now; });
    for (const Worker& worker : workers_) {
      if (worker.writing_channel != nullptr && now - worker.write_start_time > kSlowWriteDuration) {
        slow_hosts_[worker.host] = now + kSlowHostRetention;
      }
    }
  }

  void assign_workers() {
    update_slow_hosts();
    for (Worker& worker : workers_) {
      if (worker.is_busy) continue;
      const size_t slow_count = std::ranges::count_if(workers_, [this](const Worker& other) {
        return other.is_busy && slow_hosts_.contains(other.host);
      });
      const auto entry = std::ranges::find_if(waiters_, [&](const Waiter* waiter) {
        return slow_count < RpcServer::kMaxSlowHostThreadCount ||
               !slow_hosts_.contains(waiter->host);
      });
      if (entry == waiters_.end()) return;
      worker.is_busy = true;
      worker.host = (*entry)->host;
      (*entry)->worker = &worker;
      (*entry)->timer.cancel();
      waiters_.erase(entry);
    }
  }

  void close_stalled_channels() {
    const MonotonicTime now = read_monotonic_time();
    for (Worker& worker : workers_) {
      if (worker.writing_channel == nullptr) continue;
      const uint64_t written_bytes = worker.writing_channel->count_written_bytes();
      if (std::exchange(worker.written_bytes, written_bytes) != written_bytes) {
        worker.progress_time = now;
      } else if (now - worker.progress_time > kWriteStallTimeout) {
        worker.writing_channel->close_socket();
      }
    }
  }

  std::array<Worker, RpcServer::kBulkThreadCount> workers_;
  std::deque<Waiter*> waiters_;
  std::map<asio::ip::address, MonotonicTime> slow_hosts_;  // With the time of expiry.
};

}  // namespace cidrel
