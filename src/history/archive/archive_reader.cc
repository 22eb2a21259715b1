#include "history/archive/archive_reader.h"

#include <algorithm>

#include "history/archive/archive_inheritance.h"
#include "history/archive/fork_audit.h"

namespace cidrel {
namespace {

constexpr size_t kLoaderCount = 4;
constexpr size_t kMaxCachedBlocks = 1024;
constexpr size_t kMaxListedObjects = 1024;
constexpr size_t kMaxBlocksPerDownload = kMaxCachedBlocks / 8;
constexpr uint64_t kMaxReadAheadBytes = uint64_t{3} << 20;
// Holds the index and the trailer of an object of the usual size.
constexpr uint64_t kIndexBytes = 2048;
constexpr Duration kOutcomeLifetime = 2s;

template <typename Range>
auto find_containing(Range& elements, Position position) {
  return std::ranges::find_if(
      elements, [&](const auto& element) { return element.range.contains(position); });
}

}  // namespace

// An object as a read-only file. It downloads the ranges that it lacks, and keeps them.
class ArchiveReader::ObjectFile final : public File {
 public:
  ObjectFile(ObjectStore& store, std::string key) : store_(store), key_(std::move(key)) {}

  void set_runner(TaskRunner* runner) { runner_ = runner; }

  Status download_range(ByteRange range) const {
    CIDREL_ASSIGN_OR_RETURN(ObjectPart part, store_.get_object(key_, range, runner_));
    size_ = part.object_bytes;
    parts_.emplace_back(range.get_offset(size_), std::move(part.content));
    return {};
  }

  // Reads of a File are aligned.
  Status download_index() const {
    return download_range({std::nullopt, kIndexBytes + kIoAlignment});
  }

  Result<ByteView> load_range(uint64_t offset, uint64_t size) const {
    if (offset >= size_ || size == 0) return ByteView();
    size = std::min(size, size_ - offset);
    for (const auto& [start, content] : parts_) {
      if (start <= offset && offset + size <= start + content.size()) {
        return ByteView(content).substr(offset - start, size);
      }
    }
    CIDREL_RETURN_IF_ERROR(download_range({offset, size}));
    return ByteView(parts_.back().second).substr(0, size);
  }

  Result<size_t> read_at(uint64_t offset, std::span<char> buffer) const override {
    CIDREL_ASSIGN_OR_RETURN(const ByteView content, load_range(offset, buffer.size()));
    return content.copy(buffer.data(), buffer.size());
  }
  Result<uint64_t> get_size() const override { return size_; }
  Status write_at(uint64_t /*offset*/, ByteView /*data*/) override { return resize(0); }
  Status sync() override { return {}; }
  Status resize(uint64_t /*size*/) override {
    return make_system_error(EROFS, "cannot change the object {}", key_);
  }

 private:
  ObjectStore& store_;
  std::string key_;
  TaskRunner* runner_ = nullptr;
  mutable uint64_t size_ = 0;
  mutable std::vector<std::pair<uint64_t, Bytes>> parts_;  // With their offsets.
};

ArchiveReader::ArchiveReader(const HistoryArchive& archive, LogIdentitySource get_log_identity,
                             TaskRunnerFactory* runner_factory, const SegmentCatalog* catalog,
                             ForkAudit* audit, ArchiveReadPolicy policy)
    : archive_(archive),
      get_log_identity_(std::move(get_log_identity)),
      catalog_(catalog),
      audit_(audit),
      policy_(policy),
      loaders_(runner_factory != nullptr ? kLoaderCount : 0) {
  for (size_t index = 0; runner_factory != nullptr && index < kLoaderCount; ++index) {
    loaders_[index].runner = runner_factory->create_runner("archive-read", TaskPriority::kLookup);
  }
}

// A running download looks at the other loaders.
ArchiveReader::~ArchiveReader() {
  for (Loader& loader : loaders_) loader.runner.reset();
}

Result<HistoryPage> ArchiveReader::read(const HistoryReadRequest& request, Position last_position) {
  HistoryReadRequest bounded = request;
  bounded.max_count =
      std::min<uint64_t>(request.max_count, PositionRange{request.from, last_position}.get_count());
  HistoryPage page;
  std::unique_lock lock(mutex_);
  const uint64_t generation = generation_;
  while (std::optional<Download> download = read_cached_blocks(bounded, page)) {
    download->last_position = last_position;
    download->generation = generation;
    Result<HistoryPage> outcome;
    if (request.can_wait || loaders_.empty()) {
      lock.unlock();
      outcome = run_download(*download, nullptr, nullptr);
      lock.lock();
      if (generation != generation_) return make_error("the history has been discarded");
    } else if (auto node = outcomes_.extract(download->request.from)) {
      outcome = std::move(node.mapped());
    } else {
      start_download(*download);
      return HistoryPage{.is_loading = true};
    }
    if (outcome && !outcome->is_trimmed) continue;
    if (page.entry_count == 0) return outcome;
    break;
  }
  return page;
}

std::optional<ArchiveReader::Download> ArchiveReader::read_cached_blocks(
    const HistoryReadRequest& request, HistoryPage& page) {
  const uint32_t max_bytes = std::clamp(request.max_bytes, 1U, kMaxHistoryPageBytes);
  while (true) {
    if (page.entry_count == request.max_count || page.entries.size() >= max_bytes)
      return std::nullopt;
    const auto block = find_containing(blocks_, request.from + page.entry_count);
    if (block == blocks_.end()) break;
    blocks_.splice(blocks_.begin(), blocks_, block);
    if (page.entry_count == 0) page.hash_point = block->hash_point;
    const bool has_capacity = extend_page(request, block->range.first, block->entries, page);
    page.branches.append_branches(
        block->branches.select_range({request.from, request.from + page.entry_count - 1}));
    // An idle cluster's objects are tiny, and a full page of them would take too long.
    if (!has_capacity || block->ends_object) return std::nullopt;
  }
  Download download{.request = {request.from + page.entry_count,
                                request.max_count - page.entry_count,
                                static_cast<uint32_t>(max_bytes - page.entries.size())}};
  // Half of what has been read in sequence, so that a reader that stops wastes no more than that.
  // Each step searches the cache, so the count of blocks is bounded too.
  size_t block_count = 0;
  for (auto block = find_containing(blocks_, request.from - 1);
       block != blocks_.end() && download.read_ahead_bytes < kMaxReadAheadBytes &&
       block_count < 2 * kMaxBlocksPerDownload;
       block = find_containing(blocks_, block->range.first - 1), ++block_count) {
    download.read_ahead_bytes += block->entries.size() / 2;
  }
  return download;
}

void ArchiveReader::start_download(const Download& download) {
  const Position position = download.request.from;
  const auto loader = std::ranges::find(loaders_, std::optional<Position>(), &Loader::position);
  if (loader == loaders_.end() || find_containing(loaders_, position) != loaders_.end() ||
      std::ranges::count(loaders_, std::optional(position), &Loader::position) > 0) {
    return;
  }
  loader->position = position;
  loader->runner->submit(
      [this, download, &loader = *loader, runner = loader->runner.get()] {
        Result<HistoryPage> outcome = run_download(download, &loader, runner);
        const std::scoped_lock lock(mutex_);
        loader.position.reset();
        loader.range = {};
        if (download.generation == generation_ && (!outcome || outcome->is_trimmed)) {
          outcomes_.insert_or_assign(download.request.from, std::move(outcome));
        }
      },
      {});
}

Result<HistoryPage> ArchiveReader::run_download(const Download& download, Loader* loader,
                                                TaskRunner* runner) {
  const Position position = download.request.from;
  const auto try_listed_objects = [&] {
    std::optional<Status> status;
    for (const ListedObject& object : find_objects(position)) {
      status = download_blocks(object, download, loader, runner);
      if (*status) break;
      // It may have expired, or have been superseded.
      const std::scoped_lock lock(mutex_);
      objects_.remove_if([&](const ListedObject& listed) { return listed.key == object.key; });
      // The next attempt would otherwise wait for this loader's own reservation.
      if (loader != nullptr) loader->range = {};
    }
    return status;
  };
  std::optional<Status> status = try_listed_objects();
  if (status && *status) return HistoryPage{};
  if (status && status->get_error().error_number == EAGAIN) return status->get_error();

  const std::optional<LogIdentity> log = get_log_identity_();
  if (!log) return make_error("the history is not known to belong to a log");
  CIDREL_ASSIGN_OR_RETURN(
      const ArchiveForks forks,
      catalog_ != nullptr ? find_proven_forks(archive_, catalog_->get_summary(), log->id, runner)
                          : archive_.find_forks(log->id, runner));
  if (audit_ != nullptr) CIDREL_RETURN_IF_ERROR(audit_->check_position(forks, position));
  CIDREL_ASSIGN_OR_RETURN(const auto objects, archive_.list_objects(forks, position, runner));
  add_objects(objects, download);
  status = try_listed_objects();
  if (status && *status) return HistoryPage{};
  if (status) {
    const std::vector<PositionRange> undeclared =
        subtract_absent_ranges(forks, {position, download.last_position});
    Position last = undeclared.empty() ? download.last_position : undeclared.front().first - 1;
    if (status->get_error().error_number != EBADMSG || last < position) return status->get_error();
    for (const ArchiveObject& object : objects) {
      if (object.range.contains(position)) last = std::min(last, object.range.last);
    }
    return explain_gap(forks, {position, last}, runner);
  }

  const Position next = get_first_position(objects).value_or(kMaxPosition + 1);
  if (next > position)
    return explain_gap(forks, {position, std::min(next - 1, download.last_position)}, runner);
  if (objects.front().is_unproven && !policy_.allows_unproven)
    return HistoryArchive::make_unproven_error(forks);
  return make_error("a concurrent read has evicted the archived object of position {}", position);
}

Result<HistoryPage> ArchiveReader::explain_gap(const ArchiveForks& forks, PositionRange gap,
                                               TaskRunner* runner) const {
  Position dropped_position;
  if (catalog_ != nullptr) {
    const CatalogSummary summary = catalog_->get_summary();
    if (gap.first < summary.first_position)
      gap.last = std::min(gap.last, summary.first_position - 1);
    dropped_position = validate_dropped_position(forks, summary.dropped_position);
  }
  HistoryPage page{.is_trimmed = true, .oldest_position = gap.last + 1};
  CIDREL_ASSIGN_OR_RETURN(const auto oldest, archive_.find_first_position(forks, runner));
  const bool is_initial = !oldest || gap.first < *oldest;
  if (is_initial && policy_.skips_initial_gap) return page;
  if (policy_.has_expiry) {
    CIDREL_ASSIGN_OR_RETURN(const Position recent,
                            archive_.find_first_recent_position(forks, runner));
    CIDREL_ASSIGN_OR_RETURN(const bool is_expired, may_be_expired_gap(forks, gap.first, runner));
    if (is_expired && gap.first < recent) {
      page.oldest_position = std::min(page.oldest_position, recent);
      return page;
    }
    if (is_initial) dropped_position = std::max(dropped_position, recent - 1);
  }
  if (!is_initial) {
    CIDREL_RETURN_IF_ERROR(archive_.check_gap(forks, gap, /*dropped_position=*/{}));
  } else if (!archive_.check_gap(forks, gap, dropped_position)) {
    // The error names the whole gap, so that one declaration suffices.
    return archive_.check_gap(forks, {{1}, gap.last}, dropped_position).get_error();
  }
  return page;
}

Result<bool> ArchiveReader::may_be_expired_gap(const ArchiveForks& forks, Position position,
                                               TaskRunner* runner) const {
  CIDREL_ASSIGN_OR_RETURN(const Position previous,
                          archive_.find_last_position_before(forks, position, runner));
  if (previous == Position()) return true;
  CIDREL_ASSIGN_OR_RETURN(const HistoryPage page, download_entry(forks, previous, runner));
  if (!may_have_expired(page)) return false;
  // An object is uploaded after its last entry.
  CIDREL_ASSIGN_OR_RETURN(const auto objects, archive_.list_objects(forks, Position{1}, runner));
  if (objects.empty()) return true;
  CIDREL_ASSIGN_OR_RETURN(const HistoryPage oldest_page,
                          download_entry(forks, objects.front().range.last, runner));
  return !expires_before(oldest_page, page);
}

Result<HistoryPage> ArchiveReader::download_entry(const ArchiveForks& forks, Position position,
                                                  TaskRunner* runner) const {
  const auto read_entry = [&](const ArchiveObject& object) -> Result<HistoryPage> {
    const auto file = std::make_shared<ObjectFile>(archive_.get_store(), object.key);
    file->set_runner(runner);
    CIDREL_RETURN_IF_ERROR(file->download_index());
    CIDREL_ASSIGN_OR_RETURN(const SegmentReader reader, archive_.open_object(file, object));
    return reader.read({position, 1});
  };
  CIDREL_ASSIGN_OR_RETURN(const auto objects, archive_.list_objects(forks, position, runner));
  for (const ArchiveObject& object : objects) {
    if (!object.range.contains(position)) continue;
    Result<HistoryPage> page = read_entry(object);
    if (page || !indicates_unreadable_entry(page.get_error())) return page;
  }
  return HistoryPage();
}

std::vector<ArchiveReader::ListedObject> ArchiveReader::find_objects(Position position) {
  const std::scoped_lock lock(mutex_);
  std::vector<ListedObject> objects;
  std::ranges::copy_if(objects_, std::back_inserter(objects),
                       [&](const ListedObject& object) { return object.range.contains(position); });
  return objects;
}

void ArchiveReader::add_objects(const std::vector<ArchiveObject>& objects,
                                const Download& download) {
  const std::scoped_lock lock(mutex_);
  if (download.generation != generation_) return;
  for (ArchiveObject object : objects) {
    if (object.is_unproven && !policy_.allows_unproven) continue;
    object.range.last = std::min(object.range.last, download.last_position);
    objects_.remove_if([&](const ListedObject& listed) { return listed.key == object.key; });
    objects_.push_front({std::move(object), nullptr});
    if (objects_.size() > kMaxListedObjects) objects_.pop_back();
  }
}

Status ArchiveReader::download_blocks(const ListedObject& object, const Download& download,
                                      Loader* loader, TaskRunner* runner) {
  ObjectStore& store = archive_.get_store();
  const auto file = object.index ? std::make_shared<ObjectFile>(*object.index)
                                 : std::make_shared<ObjectFile>(store, object.key);
  file->set_runner(runner);
  if (!object.index) CIDREL_RETURN_IF_ERROR(file->download_index());
  CIDREL_ASSIGN_OR_RETURN(const SegmentReader reader, archive_.open_object(file, object));
  if (catalog_ != nullptr) {
    CIDREL_RETURN_IF_ERROR(catalog_->check_branches(reader.get_branches(), object.range,
                                                    join_path(store.get_location(), object.key)));
  }
  const auto index = std::make_shared<const ObjectFile>(*file);

  const auto blocks = reserve_blocks(reader, object.range.last, download, loader);
  if (blocks.empty()) return {};
  const uint64_t offset = blocks.front().location.offset / kIoAlignment * kIoAlignment;
  const uint64_t end =
      round_up(blocks.back().location.offset + blocks.back().location.size, kIoAlignment);
  CIDREL_RETURN_IF_ERROR(file->load_range(offset, end - offset));
  std::list<Block> loaded_blocks;
  Position first = blocks.data() == reader.get_blocks().data()
                       ? object.range.first
                       : std::max(object.range.first, blocks.data()[-1].last_position + 1);
  for (const SegmentBlock& block : blocks) {
    const Position last = std::min(block.last_position, object.range.last);
    Result<HistoryPage> page =
        reader.read({first, static_cast<uint32_t>(last - first + 1), kMaxHistoryPageBytes});
    if (page && first + page->entry_count != last + 1) {
      page = make_system_error(EBADMSG, "{} has an oversized block", object.key);
    }
    if (!page && loaded_blocks.empty()) return page.get_error();
    if (!page) break;
    if (page->hash_point && page->hash_point->position != first - 1) page->hash_point.reset();
    loaded_blocks.push_back({{std::exchange(first, last + 1), last},
                             last == object.range.last,
                             std::move(page->entries),
                             std::move(page->branches),
                             page->hash_point});
  }

  const std::scoped_lock lock(mutex_);
  if (download.generation != generation_) return {};
  const auto listed = std::ranges::find(objects_, object.key, &ListedObject::key);
  if (listed != objects_.end()) listed->index = index;
  for (const Block& block : loaded_blocks) block_bytes_ += block.entries.size();
  blocks_.splice(blocks_.begin(), loaded_blocks);
  for (; block_bytes_ > kArchiveCacheBytes || blocks_.size() > kMaxCachedBlocks;
       blocks_.pop_back()) {
    block_bytes_ -= blocks_.back().entries.size();
  }
  return {};
}

std::span<const SegmentBlock> ArchiveReader::reserve_blocks(const SegmentReader& reader,
                                                            Position last_position,
                                                            const Download& download,
                                                            Loader* loader) {
  const HistoryReadRequest& request = download.request;
  const auto first =
      std::ranges::lower_bound(reader.get_blocks(), request.from, {}, &SegmentBlock::last_position);
  const std::scoped_lock lock(mutex_);
  if (loader != nullptr && (find_containing(blocks_, request.from) != blocks_.end() ||
                            find_containing(loaders_, request.from) != loaders_.end())) {
    return {};
  }
  auto last = first;
  uint64_t byte_count = 0;
  uint64_t read_ahead_bytes = 0;
  for (; last->last_position < last_position &&
         std::cmp_less(last - first + 1, kMaxBlocksPerDownload);
       ++last) {
    const Position next = last->last_position + 1;
    const bool is_needed =
        next - request.from < request.max_count && byte_count < request.max_bytes;
    (is_needed ? byte_count : read_ahead_bytes) += last[1].raw_bytes;
    if (read_ahead_bytes > download.read_ahead_bytes ||
        find_containing(blocks_, next) != blocks_.end() ||
        find_containing(loaders_, next) != loaders_.end()) {
      break;
    }
  }
  if (loader != nullptr) {
    const bool is_first_block = first == reader.get_blocks().begin();
    loader->range = {is_first_block ? reader.get_range().first : first[-1].last_position + 1,
                     last->last_position};
  }
  return {first, last + 1};
}

void ArchiveReader::expire_outcomes(MonotonicTime now) {
  if (now < expiry_time_) return;
  // The caller executes commands, and must not wait for a page to be copied.
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return;
  expiry_time_ = now + kOutcomeLifetime;
  outcomes_.clear();
}

void ArchiveReader::clear_cache() {
  const std::scoped_lock lock(mutex_);
  ++generation_;
  blocks_.clear();
  block_bytes_ = 0;
  objects_.clear();
  outcomes_.clear();
}

}  // namespace cidrel
