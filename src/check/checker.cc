#include "check/checker.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "base/assert.h"
#include "base/prefetch.h"
#include "check/id_table.h"
#include "check/ledger_model.h"
#include "check/observation_index.h"

// The log proposes the linearization, so nothing is searched. Replies are joined with the log in
// position order. Real-time order holds if no reply arrived before the latest send among the
// commands that are linearized ahead of it.

namespace cidrel::check {
namespace {

constexpr size_t kMaxViolationMessages = 20;
constexpr Position kEndOfLog{std::numeric_limits<uint64_t>::max()};

using ObservationPointer = std::unique_ptr<Observation>;

// A cancellation and a cancelled ID match any command.
bool is_same_request(const Observation& observation, const IdRecord& record) {
  if (observation.fingerprint == record.fingerprint) return true;
  return observation.claim == Claim::kLookup || observation.origin.kind == CommandKind::kCancel ||
         (record.is_cancelled && observation.claim != Claim::kLogEntry);
}

bool matches_record(const Observation& observation, const IdRecord& record) {
  return observation.position == record.position && is_same_request(observation, record) &&
         compute_reply_checksum(observation.get_reply()) == record.reply_checksum;
}

std::string describe_observation(const Observation& observation) {
  const std::string origin = describe_origin(observation.origin);
  return observation.get_reply().empty()
             ? origin
             : origin + " with reply " + describe_value(observation.get_reply());
}

std::string describe_entry(const LogEntry& entry) {
  return fmt::format("{} with reply {} at position {}", describe_value(entry.command),
                     describe_value(entry.reply), entry.position);
}

}  // namespace

class HistoryChecker::Implementation {
 public:
  explicit Implementation(const CheckOptions& options)
      : options_(options),
        ids_(options.id_window),
        tail_(options.start_position),
        sealed_position_(options.start_position) {}

  void add_attempt(const Attempt& attempt) {
    single_attempt_.add_attempt(attempt);
    add_attempts(single_attempt_);
  }

  void add_attempts(ParsedAttempts& attempts) {
    report_.attempt_count += std::exchange(attempts.attempt_count, 0);
    for (Observation& observation : attempts.observations) {
      CIDREL_ASSERT(observation.origin.send_time >= sealed_time_,
                    "an attempt was added after its seal");
      Position& connection_position = connection_positions_[observation.origin.connection];
      observation.lower_bound = connection_position;
      if (observation.claim <= Claim::kStateRead) {
        connection_position = std::max(connection_position, observation.position);
        add_positioned(std::move(observation));
      } else {
        add_unpositioned(std::make_unique<Observation>(std::move(observation)));
      }
    }
    attempts.observations.clear();
  }

  Position seal(MonotonicTime time) {
    sealed_time_ = std::max(sealed_time_, time);
    if (!unsealed_absences_.empty()) seal_absences();
    std::erase_if(acknowledgements_, [&](const Acknowledgement& acknowledgement) {
      if (acknowledgement.time >= sealed_time_) return false;
      sealed_position_ = std::max(sealed_position_, acknowledgement.position);
      return true;
    });
    return get_last_allowed_position();
  }

  ByteView add_log_entries(ByteView entries) {
    RespReader reader(entries);
    while (!reader.get_remainder().empty() && tail_ < get_last_allowed_position()) {
      const ByteView remainder = reader.get_remainder();
      const std::optional<ParsedEntry> entry = parser_.parse_entry(reader);
      if (!entry) {
        report("malformed log: the entry after position {} is {}", tail_,
               describe_string(remainder));
        return {};
      }
      add_log_entry(*entry);
    }
    return reader.get_remainder();
  }

  std::span<const ParsedEntry> add_log_entries(std::span<const ParsedEntry> entries) {
    constexpr size_t kPrefetchDistance = 6;
    for (; !entries.empty() && tail_ < get_last_allowed_position(); entries = entries.subspan(1)) {
      // Each stage loads what the next one reads.
      if (entries.size() > 3 * kPrefetchDistance) {
        prefetch_object(entries[3 * kPrefetchDistance]);
        prefetch_bytes(entries[2 * kPrefetchDistance].command.substr(0, 3 * kCacheLineBytes));
        prefetch_bytes(entries[2 * kPrefetchDistance].reply);
        ids_.prefetch_record(entries[kPrefetchDistance].id);
        model_.prefetch_write(entries[kPrefetchDistance].parsed_command);
      }
      add_log_entry(entries.front());
    }
    return entries;
  }

  Position get_tail() const { return tail_; }

  CheckReport finish() {
    seal(kNever);
    for (const Observation* observation : positioned_.list_observations_after(tail_)) {
      report("lost write: {} refers to position {}, but the log ends at {}",
             describe_observation(*observation), observation->position, tail_);
    }
    for (const auto& [expiry, observation] : suspect_absences_) report_absence(*observation);
    discard_unpositioned(kNever);
    return report_;
  }

  const CheckReport& get_report() const { return report_; }

 private:
  struct Acknowledgement {
    MonotonicTime time;
    Position position;
  };

  Position get_last_allowed_position() const {
    return sealed_time_ == kNever ? kEndOfLog : sealed_position_;
  }

  template <typename... Args>
  void report(fmt::format_string<Args...> format, Args&&... args) {
    if (++report_.violation_count > kMaxViolationMessages) return;
    report_.violations.push_back(fmt::format(format, std::forward<Args>(args)...));
  }

  void add_positioned(Observation&& observation) {
    const Position position = observation.position;
    const bool is_state_read = observation.claim == Claim::kStateRead;
    if (is_state_read && position < observation.lower_bound) {
      report("connection order: {} precedes position {}, of an earlier reply on its connection",
             describe_observation(observation), observation.lower_bound);
    }
    if (position > tail_) {
      acknowledgements_.push_back({observation.origin.receive_time, position});
      if (is_state_read) model_.prefetch_account(observation.key);
      positioned_.insert_observation(std::move(observation));
    } else if (!is_state_read) {
      check_late_result(observation);
    } else if (position == tail_) {
      check_state_read(observation);
    } else {
      report("stale read: {} was sent after position {} was acknowledged",
             describe_observation(observation), tail_);
    }
  }

  void add_unpositioned(ObservationPointer observation) {
    const Claim claim = observation->claim;
    const bool may_forget_ids =
        options_.dedup_retention_commands > 0 || options_.start_position != Position();
    if (claim == Claim::kInvalid || (claim == Claim::kForgotten && !may_forget_ids)) {
      return report("invalid reply: {}", describe_observation(*observation));
    }
    if (claim == Claim::kAbsent || claim == Claim::kPastTail) {
      return unsealed_absences_.push_back(std::move(observation));
    }
    if (const IdRecord* record = ids_.find_record(observation->key)) {
      const bool is_settled = claim == Claim::kConflict ? !is_same_request(*observation, *record)
                                                        : options_.dedup_retention_commands == 0;
      if (is_settled) return;
    }
    unpositioned_[observation->key].push_back(std::move(observation));
  }

  // A result for a position that had committed before its attempt was sent.
  void check_late_result(const Observation& observation) {
    const IdRecord* record = ids_.find_record(observation.key);
    if (record && matches_record(observation, *record)) return;
    const bool is_superseded = record && may_reuse_id(observation.position, record->position);
    if (is_superseded || observation.position <= options_.start_position ||
        !ids_.covers_position(observation.position)) {
      ++report_.unverified_count;
    } else if (record) {
      report("wrong reply: {} differs from the entry of its ID at position {}",
             describe_observation(observation), record->position);
    } else {
      report("lost write: {}, but position {} has another ID", describe_observation(observation),
             observation.position);
    }
  }

  bool may_reuse_id(Position earlier, Position later) const {
    const uint64_t retention = options_.dedup_retention_commands;
    return retention > 0 && later > earlier && later - earlier >= retention;
  }

  // Raises the lower bound of each absence to the last position acknowledged before its send.
  void seal_absences() {
    std::ranges::sort(acknowledgements_, {}, &Acknowledgement::time);
    std::ranges::sort(unsealed_absences_, {}, [](const ObservationPointer& observation) {
      return observation->origin.send_time;
    });
    Position acknowledged = sealed_position_;
    auto acknowledgement = acknowledgements_.begin();
    for (ObservationPointer& observation : unsealed_absences_) {
      const MonotonicTime send_time = observation->origin.send_time;
      if (send_time >= sealed_time_) break;
      for (; acknowledgement != acknowledgements_.end() && acknowledgement->time < send_time;
           ++acknowledgement) {
        acknowledged = std::max(acknowledged, acknowledgement->position);
      }
      observation->lower_bound = std::max(observation->lower_bound, acknowledged);
      if (observation->claim == Claim::kPastTail) {
        if (observation->position <= observation->lower_bound) report_absence(*observation);
      } else if (const IdRecord* record = ids_.find_record(observation->key)) {
        check_absence(*observation, record->position);
      } else {
        unpositioned_[observation->key].push_back(std::move(observation));
      }
      observation.reset();
    }
    std::erase(unsealed_absences_, nullptr);
  }

  // With a dedup window, an absence is wrong only if the ID cannot have expired by its reply.
  void check_absence(const Observation& observation, Position position) {
    if (position > observation.lower_bound) return;
    auto suspect = std::make_unique<Observation>(observation);
    suspect->position = position;
    const Position expiry = position + options_.dedup_retention_commands;
    if (expiry == position || position > observation.position) {
      report_absence(*suspect);
    } else if (expiry > tail_) {
      suspect_absences_.emplace(expiry, std::move(suspect));
    }
  }

  void check_expired_absences() {
    for (; !suspect_absences_.empty() && suspect_absences_.begin()->first <= tail_;
         suspect_absences_.erase(suspect_absences_.begin())) {
      const Observation& observation = *suspect_absences_.begin()->second;
      if (observation.origin.receive_time < latest_send_.send_time) report_absence(observation);
    }
  }

  void report_absence(const Observation& observation) {
    report("stale read: {} missed position {}, although position {} was acknowledged before it",
           describe_observation(observation), observation.position, observation.lower_bound);
  }

  void add_log_entry(const ParsedEntry& entry) {
    if (entry.position != tail_ + 1) {
      report("positions are not dense: {} follows position {}", describe_entry(entry), tail_);
    }
    ++report_.log_entry_count;
    positioned_.find_observations(++tail_, tail_observations_);
    if (!entry.is_canonical) {
      report("malformed log: {} is not a write in canonical form", describe_entry(entry));
      if (!entry.is_valid_write) return;
    }

    const Command& command = entry.parsed_command;
    const Hash128 id = entry.id;
    const IdRecord record{tail_, entry.fingerprint, entry.reply_checksum,
                          command.kind == CommandKind::kCancel};
    const bool is_duplicate = check_duplicate(entry, id);
    if (latest_read_send_.send_time > latest_send_.send_time) latest_send_ = latest_read_send_;
    const bool is_own = is_duplicate || check_cause(entry, id, record);
    if (is_own) {
      const ByteView expected = model_.apply_write(tail_, command);
      if (expected != entry.reply) {
        report("wrong result: {}, but the model gives {}", describe_entry(entry),
               describe_value(expected));
      }
      if (ids_.insert_record(id, record)) {
        discard_unpositioned(std::exchange(last_discard_time_, latest_send_.send_time));
      }
    }
    for (const Observation* observation : tail_observations_) {
      check_observation(*observation, entry, id, record);
    }
    settle_unpositioned(id, record);
    check_expired_absences();
  }

  // Returns true if the entry wrongly repeats an ID.
  bool check_duplicate(const ParsedEntry& entry, Hash128 id) {
    const IdRecord* earlier = ids_.find_record(id);
    if (!earlier) return false;
    const Command& command = entry.parsed_command;
    const bool is_covered_by_since = command.kind == CommandKind::kCancel &&
                                     command.tick != kAbsentInteger &&
                                     std::cmp_less(command.tick, earlier->position.value);
    if (may_reuse_id(earlier->position, tail_) && !model_.has_open_hold(id) &&
        !is_covered_by_since) {
      return false;
    }
    report("duplicate effect: {} repeats the request ID of position {}", describe_entry(entry),
           earlier->position);
    return true;
  }

  // Finds the earliest attempt that can have caused the entry. Returns false for an entry of
  // another client.
  bool check_cause(const LogEntry& entry, Hash128 id, const IdRecord& record) {
    const Observation* cause = nullptr;
    const Observation* misordered = nullptr;
    const Observation* refused = nullptr;
    const auto consider = [&](const Observation& observation) {
      if (observation.key != id || observation.fingerprint != record.fingerprint ||
          !is_write(observation.origin.kind)) {
        return;
      }
      if (observation.claim != Claim::kWriteResult && observation.claim != Claim::kUnknown) {
        refused = &observation;
      } else if (observation.lower_bound >= tail_) {
        misordered = &observation;
      } else if (!cause || observation.origin.send_time < cause->origin.send_time) {
        cause = &observation;
      }
    };
    for (const Observation* observation : tail_observations_) consider(*observation);
    const bool has_acknowledged_cause = cause != nullptr;
    const auto others = unpositioned_.find(id);
    if (others != unpositioned_.end()) {
      for (const ObservationPointer& observation : others->second) consider(*observation);
    }

    if (cause) {
      if (cause->origin.send_time > latest_send_.send_time) latest_send_ = cause->origin;
      // One attempt causes at most one entry, also when its ID expires.
      if (!has_acknowledged_cause) {
        std::erase_if(others->second, [&](const auto& other) { return other.get() == cause; });
      }
    } else if (misordered) {
      report(
          "connection order: {} is at position {}, but an earlier reply on its connection had "
          "position {}",
          describe_observation(*misordered), tail_, misordered->lower_bound);
    } else if (refused) {
      report(
          "effect of a refused command: the log has {}, although every attempt was refused, "
          "such as {}",
          describe_entry(entry), describe_observation(*refused));
    } else if (options_.allows_other_clients) {
      return false;
    } else {
      report("unsent command: the log has {}, which no client had sent", describe_entry(entry));
    }
    return true;
  }

  void check_observation(const Observation& observation, const LogEntry& entry, Hash128 id,
                         const IdRecord& record) {
    if (observation.claim == Claim::kStateRead) {
      check_state_read(observation);
    } else if (observation.key != id) {
      report("lost write: {}, but the log has {}", describe_observation(observation),
             describe_entry(entry));
    } else if (observation.get_reply() != entry.reply || !is_same_request(observation, record)) {
      report("wrong reply: {}, but the log has {}", describe_observation(observation),
             describe_entry(entry));
    }
    if (observation.origin.receive_time < latest_send_.send_time) {
      report("{}: {} is ordered before {}, which had completed before its send",
             is_write(latest_send_.kind) ? "real-time inversion" : "stale read",
             describe_origin(latest_send_), describe_observation(observation));
    }
  }

  // Whether a reply of LEDGER.DUEHOLDS is the model's, with other clients' holds inserted.
  bool differs_by_foreign_holds(const Observation& observation) {
    if (observation.origin.kind != CommandKind::kDueHolds ||
        (!options_.allows_other_clients && options_.start_position == Position())) {
      return false;
    }
    const Command command = parse_command(observation.get_command());
    const std::vector<ByteView> own_ids = model_.list_due_holds(command);
    RespReader reader(observation.get_reply());
    if (reader.read_array_header() != 3 || reader.read_integer() < 0 ||
        reader.read_bulk_string() != "ok")
      return false;
    const int64_t count = reader.read_array_header();
    size_t own_count = 0;
    for (int64_t index = 0; index < count && reader.is_ok(); ++index) {
      const ByteView id = reader.read_bulk_string();
      if (own_count < own_ids.size() && id == own_ids[own_count]) {
        ++own_count;
      } else if (const Hash128 key = compute_hash128(id);
                 ids_.find_record(key) || model_.has_open_hold(key)) {
        return false;
      }
    }
    return reader.is_ok() &&
           (count == command.count || (count < command.count && own_count == own_ids.size()));
  }

  void check_state_read(const Observation& observation) {
    const ByteView expected =
        observation.command_size > 0
            ? model_.evaluate_list_read(tail_, parse_command(observation.get_command()))
            : model_.evaluate_read(tail_, observation.origin.kind, observation.key);
    if (expected != observation.get_reply() && !differs_by_foreign_holds(observation)) {
      report("wrong read: {}, but the model gives {}", describe_observation(observation),
             describe_value(expected));
    }
    if (observation.origin.send_time > latest_read_send_.send_time) {
      latest_read_send_ = observation.origin;
    }
  }

  // Removes the observations that the entry of `id` explains or makes irrelevant.
  void settle_unpositioned(Hash128 id, const IdRecord& record) {
    const auto observations = unpositioned_.find(id);
    if (observations == unpositioned_.end()) return;
    std::erase_if(observations->second, [&](const ObservationPointer& observation) {
      if (observation->claim == Claim::kConflict) {
        return !is_same_request(*observation, record) &&
               observation->origin.receive_time >= latest_send_.send_time;
      }
      if (observation->claim == Claim::kAbsent) check_absence(*observation, record.position);
      return options_.dedup_retention_commands == 0;
    });
    if (observations->second.empty()) unpositioned_.erase(observations);
  }

  // Forgets the observations sent before `time`. A conflict among them has found no explanation.
  void discard_unpositioned(MonotonicTime time) {
    const bool knows_every_id = options_.start_position.value == 0 &&
                                !options_.allows_other_clients && !ids_.has_discarded_records();
    for (auto& [id, observations] : unpositioned_) {
      std::erase_if(observations, [&, key = id](const ObservationPointer& observation) {
        if (observation->origin.send_time >= time) return false;
        if (observation->claim != Claim::kConflict) return true;
        if (knows_every_id || ids_.find_record(key)) {
          report("false conflict: {}, but no other command had that ID",
                 describe_observation(*observation));
        } else {
          ++report_.unverified_count;
        }
        return true;
      });
    }
    boost::unordered::erase_if(unpositioned_, [](const auto& item) { return item.second.empty(); });
  }

  CheckOptions options_;
  CheckReport report_;
  LedgerModel model_;
  IdTable ids_;
  Position tail_;

  MonotonicTime sealed_time_ = MonotonicTime::min();
  Position sealed_position_;                       // The last acknowledged before `sealed_time_`.
  std::vector<Acknowledgement> acknowledgements_;  // Not yet part of `sealed_position_`.
  boost::unordered_flat_map<uint64_t, Position> connection_positions_;

  ObservationIndex positioned_;  // The observations past `tail_`.
  // By request ID. This table's order of iteration is deterministic.
  boost::unordered_flat_map<Hash128, std::vector<ObservationPointer>, Hash128Hasher> unpositioned_;
  std::vector<ObservationPointer> unsealed_absences_;
  std::multimap<Position, ObservationPointer> suspect_absences_;  // By the expiry of the ID.
  MonotonicTime last_discard_time_ = MonotonicTime::min();

  Origin latest_send_{};       // Among the writes through `tail_` and the reads before it.
  Origin latest_read_send_{};  // Among the reads through `tail_`.

  ParsedAttempts single_attempt_;
  std::vector<const Observation*> tail_observations_;
  EntryParser parser_;
};

HistoryChecker::HistoryChecker(const CheckOptions& options)
    : implementation_(std::make_unique<Implementation>(options)) {}
HistoryChecker::~HistoryChecker() = default;

void HistoryChecker::add_attempt(const Attempt& attempt) { implementation_->add_attempt(attempt); }
void HistoryChecker::add_attempts(ParsedAttempts& attempts) {
  implementation_->add_attempts(attempts);
}
Position HistoryChecker::seal(MonotonicTime time) { return implementation_->seal(time); }
ByteView HistoryChecker::add_log_entries(ByteView entries) {
  return implementation_->add_log_entries(entries);
}
std::span<const ParsedEntry> HistoryChecker::add_log_entries(std::span<const ParsedEntry> entries) {
  return implementation_->add_log_entries(entries);
}

Position HistoryChecker::get_tail() const { return implementation_->get_tail(); }
const CheckReport& HistoryChecker::get_report() const { return implementation_->get_report(); }
CheckReport HistoryChecker::finish() { return implementation_->finish(); }

CheckReport HistoryChecker::make_partial_report(const Error& error) const {
  CheckReport report = get_report();
  report.completion_status = error;
  return report;
}

}  // namespace cidrel::check
