#include "bench/output_paths.h"

#include <filesystem>
#include <fstream>

namespace cidrel::bench {
namespace {

struct OutputFile {
  std::string_view option;
  std::string path;
  std::string_view signature;  // The first bytes of every output of `option`.
};

bool has_signature(const OutputFile& output) {
  std::string start(output.signature.size(), '\0');
  std::ifstream(output.path, std::ios::binary).read(start.data(), std::ssize(start));
  return start == output.signature;
}

}  // namespace

Status prepare_output_files(const BenchOptions& options) {
  namespace fs = std::filesystem;
  std::vector<OutputFile> prepared;
  for (const OutputFile& output :
       {OutputFile{"--json", options.json_path, R"({"options":{)"},
        OutputFile{"--history", options.history_path, "*6\r\n$14\r\ncidrel-history\r\n"},
        OutputFile{"--save-log", options.log_path, "*6\r\n$10\r\ncidrel-log\r\n"}}) {
    std::error_code error;  // The open reports the same cause.
    const fs::file_status status = fs::status(output.path, error);
    if (output.path.empty() || fs::is_character_file(status) || fs::is_fifo(status)) continue;
    if (!std::ofstream(output.path, std::ios::app))
      return make_system_error(errno, "cannot write {}", output.path);
    if (fs::file_size(output.path, error) != 0 && !has_signature(output)) {
      return make_error("{} would overwrite {}, which is not an earlier output of that option",
                        output.option, output.path);
    }
    for (const OutputFile& other : prepared) {
      if (fs::equivalent(other.path, output.path, error))
        return make_error("{} and {} both name {}", other.option, output.option, output.path);
    }
    prepared.push_back(output);
  }
  return {};
}

}  // namespace cidrel::bench
