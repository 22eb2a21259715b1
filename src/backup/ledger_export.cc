#include "backup/ledger_export.h"

#include <fmt/compile.h>

#include <map>
#include <nlohmann/json.hpp>

#include "ledger/records.h"
#include "node/json_text.h"

namespace cidrel {
namespace {

// Converts the records of a table to the lines of three files.
class LedgerFormatter {
 public:
  enum FileIndex : size_t { kAccounts, kHolds, kCounters, kFileCount };
  static constexpr std::array<std::string_view, kFileCount> kFileNames = {
      "accounts.jsonl", "holds.jsonl", "counters.jsonl"};

  LedgerFormatter(const StateTable& table, const KeyHasher& hasher)
      : table_(table), hasher_(hasher) {}

  void add_record(Record record) {
    const ByteView key = record.get_key();
    if (record.get_space() == KeySpace::kPinned) {
      add_hold(key, decode_pinned_record(record.get_value()));
    } else if (record.get_space() == KeySpace::kAuxiliary) {
      const auto counter = ledger::Counter::decode_record(record.get_value());
      add_line(kCounters, FMT_COMPILE(R"({{"counter":{},"window":"{}","total":"{}"}})"),
               format_json_bytes(key), counter.window, counter.total);
    } else if (record.get_space() == KeySpace::kApplication &&
               key.size() <= Ledger::kMaxAccountNameBytes) {
      add_account(key, ledger::Account::decode_record(record.get_value()));
    }
  }

  // The caller clears it after writing it.
  fmt::memory_buffer& get_lines(size_t file_index) { return lines_[file_index]; }

  std::string format_manifest(const StateSnapshot& snapshot) const {
    std::vector<std::string> sums;
    sums.reserve(sums_.size());
    for (const auto& [currency, sum] : sums_) {
      sums.push_back(fmt::format(R"({{"currency":{},"accounts":{},"balance":"{}","held":"{}"}})",
                                 format_json_bytes(currency), sum.account_count, sum.balance,
                                 sum.held));
    }
    return fmt::format(
        R"({{"log_id":"{}","position":{},"accounts":{},"holds":{},"counters":{},"sums":[{}]}})"
        "\n",
        format_log_id(snapshot.log_id), snapshot.position, line_counts_[kAccounts],
        line_counts_[kHolds], line_counts_[kCounters], fmt::join(sums, ","));
  }

 private:
  struct CurrencySum {
    ledger::Int128 balance = 0;
    ledger::Int128 held = 0;
    uint64_t account_count = 0;
  };

  void add_line(FileIndex file_index, const auto& format, const auto&... values) {
    fmt::format_to(fmt::appender(lines_[file_index]), format, values...);
    lines_[file_index].push_back('\n');
    ++line_counts_[file_index];
  }

  void add_account(ByteView name, const ledger::Account& account) {
    add_line(kAccounts,
             FMT_COMPILE(R"({{"account":{},"balance":"{}","held":"{}","overdraft":"{}",)"
                         R"("frozen":{},"currency":{}}})"),
             format_json_bytes(name), account.get_balance(), account.get_held(), account.overdraft,
             account.frozen != 0, format_json_bytes(account.get_currency()));
    CurrencySum& sum = sums_[Bytes(account.get_currency())];
    sum.balance += account.get_balance();
    sum.held += account.get_held();
    ++sum.account_count;
  }

  // Skips the pinned values of extensions.
  void add_hold(ByteView pinned_key, const PinnedRecord& pinned) {
    if (pinned.request.has_extension_pin) return;
    ByteView hold_id;
    const auto hold = ledger::Hold::decode_record(pinned.value, [&](const OrderedKey& due_key) {
      hold_id = find_value(KeySpace::kOrdered, due_key.get_bytes());
      return make_pinned_key(hasher_.hash_request_id(hold_id)).bytes == pinned_key;
    });
    if (!hold || !hold->is_covered_by(ledger::Account::decode_record(
                     find_value(KeySpace::kApplication, hold->get_account_name())))) {
      return;
    }
    const std::string expiry = hold->due_key
                                   ? fmt::format(R"(,"hold_id":{},"expires_at":"{}")",
                                                 format_json_bytes(hold_id), hold->due_key->rank)
                                   : "";
    add_line(kHolds, FMT_COMPILE(R"({{"position":{},"account":{},"amount":"{}"{}}})"),
             pinned.request.position.value, format_json_bytes(hold->get_account_name()),
             hold->amount, expiry);
  }

  ByteView find_value(KeySpace space, ByteView key) const {
    return table_.find({hasher_.hash_table_key(key), space, key}).value_or("");
  }

  const StateTable& table_;
  const KeyHasher& hasher_;
  std::array<fmt::memory_buffer, kFileCount> lines_;
  std::array<uint64_t, kFileCount> line_counts_{};
  std::map<Bytes, CurrencySum> sums_;
};

}  // namespace

Status export_ledger(FileSystem& file_system, const StateSnapshot& snapshot,
                     const KeyHasher& hasher, const std::string& directory,
                     const ProgressReporter& report_progress) {
  std::vector<std::unique_ptr<SequentialFileWriter>> writers;
  for (const std::string_view name : LedgerFormatter::kFileNames) {
    CIDREL_ASSIGN_OR_RETURN(
        writers.emplace_back(),
        SequentialFileWriter::create(file_system, join_path(directory, name), {}, kBulkChunkBytes));
  }
  LedgerFormatter formatter(*snapshot.table, hasher);
  Status status;
  uint64_t record_count = 0;
  snapshot.table->visit_segments([&](ByteView mutations) {
    for (; const auto mutation = Mutation::take_first(mutations); ++record_count)
      formatter.add_record(mutation->get_record());
    for (size_t index = 0; status && index < writers.size(); ++index) {
      fmt::memory_buffer& lines = formatter.get_lines(index);
      status = writers[index]->append({lines.data(), lines.size()});
      lines.clear();
    }
    report_progress("writing records", record_count, snapshot.table->get_record_count());
    return status.is_ok();
  });
  CIDREL_RETURN_IF_ERROR(status);
  for (const auto& writer : writers) CIDREL_RETURN_IF_ERROR(writer->finish());
  return replace_file_atomically(file_system, join_path(directory, "manifest.json"),
                                 formatter.format_manifest(snapshot));
}

}  // namespace cidrel
