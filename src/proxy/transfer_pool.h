#pragma once

#include <functional>
#include <vector>

#include "base/task_runner.h"
#include "net/tcp_stream.h"
#include "proxy/shared_reply.h"

namespace cidrel {

inline constexpr size_t kMaxTransferBytes = size_t{64} << 10;  // Of one call.

enum class TransferKind : uint8_t { kRead, kWrite };

// Performs groups of socket reads or writes, with their TLS, on other threads. They take most of a
// proxy's processor time (journal/proxy-threads.md). All functions are for the owner's thread.
class TransferPool {
 public:
  // `input` is what a read has received.
  using CompletionHandler =
      std::function<void(int socket, TransferKind kind, const Transfer& transfer, ByteView input)>;

  TransferPool(TaskRunnerFactory& runner_factory, size_t thread_count, CompletionHandler handler);

  // False while every thread has a backlog.
  bool has_free_group() const { return !free_groups_.empty(); }

  // These build a group, and need a free one. `stream` belongs to the pool until the completion
  // handler gets its socket.
  bool is_group_full() const;
  void add_read(TcpStream& stream, size_t max_size);
  void add_write(TcpStream& stream, ByteView output);
  // Writes until the socket is full.
  void add_shared_write(TcpStream& stream, SharedOutput output);
  void start_group(TransferKind kind);

 private:
  struct Job {
    TcpStream* stream;
    int socket;
    size_t offset;  // In `shared_reply`, or else in the group's buffer.
    size_t size;
    Transfer transfer;
    SharedReplyPointer shared_reply;
  };
  struct Group {
    std::vector<Job> jobs;
    Bytes buffer;
  };
  struct Worker {
    std::unique_ptr<TaskRunner> runner;
    size_t pending_cost = 0;  // In reads.
  };

  static void read_streams(Group& group);
  static void write_streams(Group& group);
  static Transfer write_shared_reply(const Job& job);

  CompletionHandler handler_;
  std::vector<Group> groups_;
  std::vector<Group*> free_groups_;  // The last one is being built.
  std::vector<Worker> workers_;      // Last, because their tasks use the groups.
};

}  // namespace cidrel
