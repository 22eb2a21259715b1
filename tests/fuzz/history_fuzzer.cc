// The input is used as a whole block file, as the validly checksummed blocks and index of a
// segment, and as each message of the read RPC. A page that is returned must decode.

#include "disk/memory_file.h"
#include "history/object_store/s3_signature.h"
#include "history/segment/segment_file.h"
#include "support/simulated_file_system.h"

namespace {

using namespace cidrel;

void check_page(const Result<HistoryPage>& page) {
  CIDREL_ASSERT(!page || count_entries(page->entries) == page->entry_count);
}

void read_segment(Bytes content, PositionRange range) {
  const auto reader =
      SegmentReader::open(std::make_shared<MemoryFile>(std::move(content)), "", range);
  if (!reader) return;
  std::ignore = reader->verify();
  check_page(reader->read({range.first}));
  check_page(reader->read({range.last}));
}

struct EchoClient : PeerRpcClient {
  Result<Bytes> call(ReplicaIndex /*replica*/, std::string_view /*method*/,
                     ByteView /*request*/) override {
    return response;
  }
  Bytes response;
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const ByteView input(reinterpret_cast<const char*>(data), size);
  const PositionRange range{{1}, {2}};
  read_segment(Bytes(input), range);

  simulation::Scheduler scheduler;
  simulation::SimulatedFileSystem disk(scheduler);
  auto writer = *BlockFileWriter::create(disk, "/file", {"history", 1});
  ByteReader reader(input);
  ByteView index;
  reader.read(index);
  CIDREL_ASSERT(writer.append_block(reader.get_remainder()) && writer.finish(index));
  read_segment(disk.get_content("/file"), range);

  EchoClient client;
  client.response = input;
  check_page(read_history_from_replica(client, 0, {range.first}));
  std::ignore = create_history_read_handler([&](const HistoryReadRequest& request) {
    HistoryPage page;
    extend_page(request, range.first, input, page);
    check_page(page);
    return page;
  })(input);

  const auto parsed = parse_segment_name(input);
  CIDREL_ASSERT(!parsed || format_segment_name(*parsed) == input);
  std::ignore = parse_s3_credentials(input);
  return 0;
}
