#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "base/task_runner.h"
#include "net/tcp_stream.h"

namespace cidrel {

enum class TransferKind : uint8_t { kRead, kWrite };

// Performs groups of socket reads or writes, with their TLS, on other threads. They take most of a
// proxy's processor time (journal/proxy-threads.md). All functions are for the owner's thread.
class TransferPool {
 public:
  // `input` is what a read has received.
  using CompletionHandler =
      std::function<void(int socket, TransferKind kind, const Transfer& transfer, ByteView input)>;

  TransferPool(TaskRunnerFactory& runner_factory, size_t thread_count, CompletionHandler handler);

  size_t get_idle_thread_count() const { return idle_workers_.size(); }

  // These build a group, and need an idle thread. `stream` belongs to the pool until the completion
  // handler gets its socket.
  bool is_group_full() const;
  void add_read(TcpStream& stream, size_t max_size);
  void add_write(TcpStream& stream, ByteView output);
  void start_group(TransferKind kind);

 private:
  struct Job {
    TcpStream* stream;
    int socket;
    size_t offset;  // In the worker's buffer.
    size_t size;
    Transfer transfer;
  };
  struct Worker {
    std::vector<Job> jobs;
    Bytes buffer;
    std::unique_ptr<TaskRunner> runner;  // Last, because its task uses the others.
  };

  static void read_streams(Worker& worker);
  static void write_streams(Worker& worker);

  CompletionHandler handler_;
  std::vector<Worker*> idle_workers_;  // The last one gets the next group.
  std::deque<Worker> workers_;
};

}  // namespace cidrel
