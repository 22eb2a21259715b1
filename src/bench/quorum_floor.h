#pragma once

#include <memory>
#include <string>

#include "bench/endpoints.h"
#include "bench/floor_server.h"
#include "bench/request_channel.h"

// The quorum floor is the least that replication can cost on given machines: a client sends each
// command to every server, a server only writes the bytes durably, and the command is complete
// once a majority has answered.
//
// A client sends a TCP stream that begins with one byte of greeting. A server answers with 8-byte
// counts of the stream's bytes that are durable. There is no encryption or authentication.

namespace cidrel::bench {

struct QuorumFloorOptions {
  std::string listen_address = "127.0.0.1:0";
  std::string data_directory = "/var/tmp";  // Gets an unnamed file of 64 MiB.
  std::string durability = "disk";          // With "memory" a server answers without writing.
  std::string wait_mode = "spin";           // Or "sleep".
};

Result<FloorServer> start_quorum_floor_server(const QuorumFloorOptions& options);
// Prints the address on standard output, and serves until the process ends or a write fails.
Status run_quorum_floor_server(const QuorumFloorOptions& options);

// The channel has one connection, to all of `endpoints`. It does not reconnect.
Result<std::unique_ptr<RequestChannel>> connect_quorum_floor(const Endpoints& endpoints,
                                                             ReplyListener& listener);

}  // namespace cidrel::bench
