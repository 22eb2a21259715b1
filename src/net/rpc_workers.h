#pragma once

#include <algorithm>
#include <array>
#include <deque>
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
// been sent. So each thread's heap has at most one response. Only the I/O thread uses this class.
class BulkWorkers {
 public:
  struct Worker {
    ThreadPool pool;
    bool is_busy = false;
    RpcChannel* writing_channel = nullptr;
    uint64_t written_bytes = 0;
    MonotonicTime progress_time;  // When `written_bytes` last changed.
  };

  // Serves callers in the order of their arrival.
  asio::awaitable<Worker*> acquire_worker(asio::io_context& io_context) {
    const auto idle = std::ranges::find(workers_, false, &Worker::is_busy);
    if (idle != workers_.end()) {
      idle->is_busy = true;
      idle->pool.start("rpc-bulk", 1);
      co_return &*idle;
    }
    Waiter waiter{asio::steady_timer(io_context)};
    waiters_.push_back(&waiter);
    while (waiter.worker == nullptr) {
      if (waiters_.front() == &waiter) close_stalled_channels();
      boost::system::error_code cancellation;
      waiter.timer.expires_after(kTimeoutCheckInterval);
      co_await waiter.timer.async_wait(asio::redirect_error(asio::use_awaitable, cancellation));
    }
    co_return waiter.worker;
  }

  void release_worker(Worker& worker) {
    worker.writing_channel = nullptr;
    worker.is_busy = !waiters_.empty();
    if (waiters_.empty()) return;
    waiters_.front()->worker = &worker;
    waiters_.front()->timer.cancel();
    waiters_.pop_front();
  }

  void stop() {
    for (Worker& worker : workers_) worker.pool.stop();
  }

 private:
  // While calls wait for a thread, a caller that accepts no byte of its response for this long is
  // disconnected.
  static constexpr Duration kWriteStallTimeout = 1s;
  static constexpr Duration kTimeoutCheckInterval = 100ms;

  struct Waiter {
    asio::steady_timer timer;
    Worker* worker = nullptr;
  };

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
};

}  // namespace cidrel
