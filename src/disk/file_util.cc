#include "disk/file_util.h"

#include <algorithm>
#include <tuple>

namespace cidrel {
namespace {

constexpr uint64_t kTruncationStepBytes = uint64_t{1} << 20;

std::string get_temporary_path(const std::string& path) {
  return path + std::string(kTemporarySuffix);
}

Status truncate_gradually(File& file, uint64_t final_size) {
  CIDREL_ASSIGN_OR_RETURN(uint64_t size, file.get_size());
  while (size > final_size) {
    // An unaligned size would make the file system read and rewrite the last block.
    size = std::max(round_up(size, kTruncationStepBytes) - kTruncationStepBytes, final_size);
    CIDREL_RETURN_IF_ERROR(file.resize(size));
  }
  return {};
}

}  // namespace

bool is_resource_exhaustion(const Error& error) {
  const int number = error.error_number;
  return number == ENOSPC || number == EDQUOT || number == EMFILE || number == ENFILE;
}

std::string join_path(std::string_view directory, std::string_view name) {
  return fmt::format("{}{}{}", directory, directory.ends_with('/') ? "" : "/", name);
}

std::string get_parent_path(std::string_view path) {
  const size_t separator_index = path.rfind('/');
  if (separator_index == std::string_view::npos) return ".";
  return std::string(path.substr(0, std::max<size_t>(separator_index, 1)));
}

Result<Bytes> read_whole_file(FileSystem& file_system, const std::string& path) {
  CIDREL_ASSIGN_OR_RETURN(auto file,
                          file_system.open_file(path, OpenMode::kRead, Caching::kDirect));
  CIDREL_ASSIGN_OR_RETURN(const uint64_t size, file->get_size());
  Bytes content;
  content.reserve(size);
  while (content.size() < size) {
    CIDREL_ASSIGN_OR_RETURN(const Bytes chunk, read_file_range(*file, content.size(), kChunkBytes));
    if (chunk.empty()) break;
    content += chunk;
  }
  return content;
}

Result<Bytes> read_file_range(const File& file, uint64_t offset, size_t size) {
  const size_t skipped_bytes = offset % kIoAlignment;
  const AlignedBuffer buffer(skipped_bytes + size);
  CIDREL_ASSIGN_OR_RETURN(const size_t read_bytes,
                          file.read_at(offset - skipped_bytes, buffer.get_bytes()));
  const ByteView content = view_bytes(buffer.get_bytes().first(read_bytes));
  return Bytes(content.substr(std::min(skipped_bytes, read_bytes), size));
}

Status replace_file_atomically(FileSystem& file_system, const std::string& path, ByteView content) {
  CIDREL_ASSIGN_OR_RETURN(auto writer, SequentialFileWriter::create(file_system, path));
  CIDREL_RETURN_IF_ERROR(writer->append(content));
  return writer->finish();
}

Status remove_file_gradually(FileSystem& file_system, const std::string& path) {
  auto file = file_system.open_file(path, OpenMode::kUpdate, Caching::kBuffered);
  CIDREL_RETURN_IF_ERROR(file_system.remove_file(path));
  if (!file || (*file)->has_more_links_than(0)) return {};
  CIDREL_ASSIGN_OR_RETURN(const uint64_t size, (*file)->get_size());
  if (size <= kTruncationStepBytes) return {};
  // Otherwise a power loss could bring back the name with truncated content.
  CIDREL_RETURN_IF_ERROR(file_system.sync_directory(get_parent_path(path)));
  return truncate_gradually(**file, kTruncationStepBytes);
}

Status remove_recursively(FileSystem& file_system, const std::string& path) {
  if (const auto names = file_system.list_directory(path)) {
    for (const std::string& name : *names) {
      CIDREL_RETURN_IF_ERROR(remove_recursively(file_system, join_path(path, name)));
    }
  }
  return file_system.remove_file(path);
}

Status remove_temporary_files(FileSystem& file_system, const std::string& directory) {
  CIDREL_ASSIGN_OR_RETURN(const auto names, file_system.list_directory(directory));
  for (const std::string& name : names) {
    if (name.ends_with(kTemporarySuffix)) {
      CIDREL_RETURN_IF_ERROR(file_system.remove_file(join_path(directory, name)));
    }
  }
  return {};
}

Result<std::unique_ptr<SequentialFileWriter>> SequentialFileWriter::create(
    FileSystem& file_system, const std::string& path, const std::string& reused_path,
    size_t chunk_bytes) {
  const std::string temporary_path = get_temporary_path(path);
  const bool is_reused =
      !reused_path.empty() && file_system.rename_file(reused_path, temporary_path);
  CIDREL_ASSIGN_OR_RETURN(
      auto file,
      file_system.open_file(temporary_path, is_reused ? OpenMode::kUpdate : OpenMode::kCreate,
                            Caching::kDirect));
  return std::make_unique<SequentialFileWriter>(file_system, path, std::move(file), chunk_bytes);
}

SequentialFileWriter::SequentialFileWriter(FileSystem& file_system, std::string path,
                                           std::unique_ptr<File> file, size_t chunk_bytes)
    : file_system_(file_system),
      path_(std::move(path)),
      file_(std::move(file)),
      buffer_(chunk_bytes) {}

SequentialFileWriter::~SequentialFileWriter() {
  // A file that cannot be removed now is removed by remove_temporary_files() at the next start.
  if (!is_finished_) std::ignore = file_system_.remove_file(get_temporary_path(path_));
}

Status SequentialFileWriter::append(ByteView data) {
  const std::span<char> buffer = buffer_.get_bytes();
  while (!data.empty()) {
    const size_t copied_bytes =
        data.copy(&buffer[buffered_bytes_], buffer.size() - buffered_bytes_);
    buffered_bytes_ += copied_bytes;
    data.remove_prefix(copied_bytes);
    if (buffered_bytes_ == buffer.size()) {
      CIDREL_RETURN_IF_ERROR(write_buffer());
    }
  }
  return {};
}

Status SequentialFileWriter::write_buffer() {
  const std::span<char> padded = buffer_.get_bytes().first(round_up(buffered_bytes_, kIoAlignment));
  std::ranges::fill(padded.subspan(buffered_bytes_), 0);
  CIDREL_RETURN_IF_ERROR(file_->write_at(written_bytes_, view_bytes(padded)));
  written_bytes_ += std::exchange(buffered_bytes_, 0);
  return {};
}

Status SequentialFileWriter::finish(const std::string& path) {
  if (buffered_bytes_ > 0) CIDREL_RETURN_IF_ERROR(write_buffer());
  CIDREL_RETURN_IF_ERROR(truncate_gradually(*file_, written_bytes_));
  CIDREL_RETURN_IF_ERROR(file_->sync());
  CIDREL_RETURN_IF_ERROR(
      file_system_.rename_file(get_temporary_path(path_), path.empty() ? path_ : path));
  is_finished_ = true;
  return file_system_.sync_directory(get_parent_path(path_));
}

}  // namespace cidrel
