#include "simulation/command_generator.h"

#include <fmt/format.h>

#include <algorithm>

#include "check/resp.h"

namespace cidrel::simulation {

using check::encode_command;

void CommandGenerator::change_namespace() {
  prefix_ += "n";
  writes_.clear();
  hold_ids_.clear();
}

std::string CommandGenerator::get_request_id(size_t index) const {
  if (!mix_.has_ordered_ids || index % 13 == 0) return prefix_ + "w" + std::to_string(index);
  // Some clients' clocks are far behind, and others far ahead.
  const size_t time = index % 47 == 0 ? index / 8 : index / 4 + (index % 23 == 0 ? 40 : 0);
  return fmt::format("{}{:08x}-0000-7000-8000-{:012x}", prefix_, (1 << 24) + time, index);
}

Bytes CommandGenerator::draw_command() {
  if (!writes_.empty()) {
    if (random_.draw_chance(mix_.read_probability)) return draw_read();
    if (random_.draw_chance(mix_.repeat_probability)) {
      return writes_[draw_recent_index(writes_.size())];
    }
    if (random_.draw_chance(mix_.conflict_probability)) {
      const std::string id = get_request_id(draw_recent_index(writes_.size()));
      return random_.draw_chance(0.5) ? draw_lookup("REQUEST.CANCEL", id) : draw_write(id);
    }
  }
  return writes_.emplace_back(draw_write(get_request_id(writes_.size())));
}

Bytes CommandGenerator::draw_hold_read() {
  return encode_command({"LEDGER.GETHOLD", draw_hold_id()});
}

Bytes CommandGenerator::draw_log_read() {
  const size_t from = draw_recent_index(writes_.size()) + 1;
  const uint64_t count = random_.draw_between(1, 20);
  std::vector<std::string> words = {"LOG.READ", std::to_string(from), std::to_string(count)};
  if (mix_.feed_option_probability > 0) {
    if (random_.draw_chance(mix_.feed_option_probability)) {
      words[1] = std::to_string(from + random_.draw_below(8));
      words.insert(words.end(), {"BLOCK", std::to_string(random_.draw_log_uniform(1, 30))});
    }
    if (random_.draw_chance(mix_.feed_option_probability)) words.emplace_back("WITHTIME");
  }
  Bytes command;
  check::append_command(command, std::vector<ByteView>(words.begin(), words.end()));
  return command;
}

Bytes CommandGenerator::draw_read() {
  if (random_.draw_chance(mix_.log_read_probability)) return draw_log_read();
  if (mix_.settlement_probability > 0 && random_.draw_chance(mix_.settlement_probability)) {
    return draw_settlement_read();
  }
  switch (random_.draw_below(6)) {
    case 0:
      return encode_command({"LOG.TAIL"});
    case 1:
      return draw_hold_read();
    case 2:
    case 3:
      return draw_lookup("REQUEST.GET", get_request_id(draw_recent_index(writes_.size())));
    default:
      return encode_command({"LEDGER.BALANCE", draw_account()});
  }
}

Bytes CommandGenerator::draw_lookup(std::string_view name, const std::string& id) {
  if (mix_.settlement_probability == 0 || random_.draw_chance(0.5))
    return encode_command({name, id});
  return encode_command({name, id, "SINCE", std::to_string(draw_recent_index(writes_.size()))});
}

Bytes CommandGenerator::draw_settlement_read() {
  switch (random_.draw_below(5)) {
    case 0:
      return encode_command({"LEDGER.GETACCOUNT", draw_account()});
    case 1:
      return encode_command({"LEDGER.BALANCES", draw_account(), draw_account(), draw_account()});
    case 2:
      return encode_command({"LEDGER.GETCOUNTER", draw_account()});
    case 3:
      return encode_command(
          {"LEDGER.DUEHOLDS", draw_tick(), std::to_string(random_.draw_log_uniform(1, 1000))});
    default:
      return encode_command({"LOG.INFO"});
  }
}

Bytes CommandGenerator::draw_write(const std::string& id) {
  if (mix_.settlement_probability > 0 && random_.draw_chance(mix_.settlement_probability)) {
    return draw_settlement(id);
  }
  const std::string account = draw_account();
  const std::string amount = std::to_string(random_.draw_between(1, 100));
  switch (random_.draw_below(10)) {
    case 0:
    case 1:
      return encode_command(
          {"LOG.APPEND", id, Bytes(random_.draw_log_uniform(1, mix_.max_payload_bytes), 'x')});
    case 2:
    case 3:
      return encode_command({"LEDGER.CREDIT", id, account, amount});
    case 4:
      return encode_command({"LEDGER.DEBIT", id, account, amount, "MEMO", "memo"});
    case 5:
    case 6:
      if (const std::string destination = draw_account(); destination != account) {
        return encode_command({"LEDGER.TRANSFER", id, account, destination, amount});
      }
      return encode_command({"LEDGER.DEBIT", id, account, amount});
    case 7:
      hold_ids_.push_back(id);
      return encode_command({"LEDGER.HOLD", id, account, amount});
    case 8:
      return encode_command({"LEDGER.CAPTURE", id, draw_hold_id(), amount, "TO", account});
    default:
      return encode_command({"LEDGER.RELEASE", id, draw_hold_id()});
  }
}

Bytes CommandGenerator::draw_settlement(const std::string& id) {
  if (random_.draw_chance(0.1)) {
    return encode_command({"LEDGER.EXPIRE", id, draw_tick(), draw_hold_id(), draw_hold_id()});
  }
  std::vector<std::string> words = {"LEDGER.TRANSACTION", id};
  const bool opens_hold = random_.draw_chance(0.3);
  if (opens_hold) {
    hold_ids_.push_back(id);
    words.insert(words.end(), {"HOLD", draw_account(), "10", "EXPIRESAT", draw_tick()});
  }
  const uint64_t operation_count = random_.draw_log_uniform(1, 6);
  for (uint64_t count = opens_hold ? 1 : 0; count < operation_count; ++count) {
    std::ranges::move(draw_operation(), std::back_inserter(words));
  }
  if (random_.draw_chance(0.25)) {
    // Counters share their names with accounts, from which they must be separate.
    words.insert(words.end(), {"INCREMENT", draw_account(), draw_tick(), "1", "2"});
    if (random_.draw_chance(0.2)) words.insert(words.end(), {"DELETECOUNTER", draw_account()});
  } else if (operation_count == 1 && random_.draw_chance(0.8)) {
    words[0] = "LEDGER." + words[2];
    words.erase(words.begin() + 2);
  }
  Bytes command;
  check::append_command(command, std::vector<ByteView>(words.begin(), words.end()));
  return command;
}

std::vector<std::string> CommandGenerator::draw_operation() {
  const std::string account = draw_account();
  const std::string amount = std::to_string(random_.draw_between(1, 40));
  switch (random_.draw_below(11)) {
    case 0:
      return {"CREDIT", account, amount};
    case 1:
      return {"DEBIT", account, amount};
    case 2:
      return {"TRANSFER", account, prefix_ + "fees", amount};
    case 3:
      return {"ADJUSTHOLD", draw_hold_id(), amount};
    case 4:
      return {"RELEASE", draw_hold_id()};
    case 5:
      return {"ADJUSTHOLD", draw_hold_id(), amount, "EXPIRESAT", draw_tick()};
    case 6:
      return {"TRANSFER", account, prefix_ + "fees", amount, "FORCE"};
    case 7:
      return {"SETACCOUNT", account,  "OVERDRAFT",
              amount,       "FROZEN", random_.draw_chance(0.15) ? "1" : "0"};
    case 8:
      // A currency is permanent, and declines most later transfers of its account.
      if (random_.draw_chance(0.9)) return {"DEBIT", account, amount, "FORCE"};
      return {"SETACCOUNT", account, "CURRENCY", random_.draw_chance(0.8) ? "USD" : "JPY"};
    default:
      return {"CAPTURE", draw_hold_id(), amount, "TO", account, "KEEP"};
  }
}

size_t CommandGenerator::draw_recent_index(size_t count) {
  return count - std::min(count, random_.draw_log_uniform(1, count));
}

std::string CommandGenerator::draw_hold_id() {
  return hold_ids_.empty() ? "none" : hold_ids_[draw_recent_index(hold_ids_.size())];
}

std::string CommandGenerator::draw_tick() {
  return std::to_string(writes_.size() / 50 + random_.draw_below(4));
}

std::string CommandGenerator::draw_account() {
  return prefix_ + std::string(1 + mix_.account_padding_bytes, 'a') +
         std::to_string(random_.draw_below(mix_.account_count));
}

}  // namespace cidrel::simulation
