#include "storage/checkpoint/checkpoint_loader.h"

#include <algorithm>
#include <charconv>
#include <iterator>

namespace cidrel {
namespace {

// The version takes the form of a layout, since every release ignores one with an unknown name.
constexpr std::string_view kVersionLayoutName = "execution_version";

}  // namespace

uint32_t get_execution_version(const Manifest& manifest) {
  uint32_t version = 1;
  for (const auto& [name, text] : manifest.argument_layouts) {
    if (name == kVersionLayoutName)
      std::from_chars(text.data(), text.data() + text.size(), version);
  }
  return version;
}

std::vector<ArgumentLayout> StateIdentity::list_enabled_layouts(uint32_t execution_version) const {
  std::vector<ArgumentLayout> layouts{
      {std::string(kVersionLayoutName), std::to_string(execution_version)}};
  std::ranges::copy_if(argument_layouts, std::back_inserter(layouts),
                       [&](const ArgumentLayout& layout) {
                         return get_layout_version(layout) <= execution_version;
                       });
  return layouts;
}

Status StateIdentity::check_manifest(const Manifest& manifest) const {
  if (manifest.state_machine_name != state_machine_name) {
    return Error{fmt::format("the checkpoint belongs to the state machine {:?}, but this program "
                             "runs {:?}",
                             manifest.state_machine_name, state_machine_name),
                 EPROTO};
  }
  if (manifest.key_fingerprint != key_fingerprint) {
    return Error{
        fmt::format("the checkpoint was written with another request ID key (fingerprint "
                    "{:016x}, configured {:016x}): use the key file that it was written with",
                    manifest.key_fingerprint, key_fingerprint),
        EPROTO};
  }
  const uint32_t enabled_version = get_execution_version(manifest);
  for (const ArgumentLayout& stored : manifest.argument_layouts) {
    const std::optional<std::string> types =
        find_layout_conflict(stored, argument_layouts, enabled_version);
    if (!types) continue;
    return Error{fmt::format("the checkpoint was written with other arguments of a command: it has "
                             "{} {}, but this program has {}; restore them, and give the changed "
                             "command a new opcode and name",
                             stored.name, stored.types, *types),
                 EPROTO};
  }
  return {};
}

Status verify_checkpoint_file(FileSystem& file_system, const std::string& directory,
                              const CheckpointFile& file) {
  CIDREL_ASSIGN_OR_RETURN(const BlockFileReader reader,
                          open_checkpoint_file(file_system, directory, file, {}));
  return reader.verify();
}

std::vector<std::pair<CheckpointFile, Error>> find_damaged_files(FileSystem& file_system,
                                                                 const std::string& directory,
                                                                 std::vector<CheckpointFile> files,
                                                                 uint64_t max_content_bytes) {
  std::ranges::sort(files, {}, [](const CheckpointFile& file) { return file.digest.size; });
  std::vector<std::pair<CheckpointFile, Error>> damaged_files;
  uint64_t content_bytes = 0;
  for (const CheckpointFile& file : files) {
    content_bytes += file.digest.size;
    const auto reader = open_checkpoint_file(file_system, directory, file, {});
    if (reader && content_bytes > max_content_bytes) continue;
    const Status status = reader ? reader->verify(kBulkChunkBytes) : reader.get_error();
    if (!status) damaged_files.emplace_back(file, status.get_error());
  }
  return damaged_files;
}

Result<LoadedCheckpoint> load_checkpoint(FileSystem& file_system, const std::string& directory,
                                         const std::optional<StateIdentity>& identity,
                                         uint64_t max_dedup_content_bytes,
                                         TaskRunnerFactory* runner_factory) {
  Result<Manifest> manifest = read_manifest(file_system, directory);
  if (!manifest && manifest.get_error().error_number == ENOENT) {
    return LoadedCheckpoint{std::nullopt, std::make_unique<StateTable>()};
  }
  CIDREL_RETURN_IF_ERROR(manifest);
  if (identity) CIDREL_RETURN_IF_ERROR(identity->check_manifest(*manifest));
  const auto damaged_files =
      find_damaged_files(file_system, directory, manifest->dedup_files, max_dedup_content_bytes);
  if (!damaged_files.empty()) return damaged_files.front().second;
  CIDREL_ASSIGN_OR_RETURN(auto table,
                          load_state_table(file_system, directory, *manifest, runner_factory));
  return LoadedCheckpoint{*std::move(manifest), std::move(table)};
}

}  // namespace cidrel
