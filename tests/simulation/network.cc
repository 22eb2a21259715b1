#include "simulation/network.h"

#include "node/agreement_gate.h"
#include "simulation/message_text.h"

namespace cidrel::simulation {
namespace {

std::optional<Message> decode_packet(ByteView bytes) {
  return decode_message(bytes.substr(0, bytes.size() - AgreementGate::kFingerprintBytes));
}

}  // namespace

std::string get_host_name(HostIndex host) {
  return host < kMaxReplicas ? fmt::format("r{}", host) : fmt::format("p{}", host - kMaxReplicas);
}

std::string describe_hosts(HostMask hosts) {
  std::vector<std::string> names;
  for (HostIndex host = 0; host < kMaxHosts; ++host) {
    if (contains_replica(hosts, host)) names.push_back(get_host_name(host));
  }
  return hosts == kAllHosts ? "all" : fmt::format("{{{}}}", fmt::join(names, ","));
}

bool Network::ActiveRule::covers_link(HostIndex source, HostIndex destination) const {
  const auto covers = [this](HostIndex from, HostIndex to) {
    return contains_replica(sources, from) && contains_replica(destinations, to);
  };
  return covers(source, destination) || (is_bidirectional && covers(destination, source));
}

bool Network::ActiveRule::interrupts_calls(HostIndex source, HostIndex destination) const {
  if (drops_own_calls) return covers_link(source, destination);
  return (drops_calls || (types == kAllMessageTypes && !predicate && action != Action::kDelay)) &&
         (covers_link(source, destination) || covers_link(destination, source));
}

RuleId Network::add_rule(LinkRule rule) {
  if (world_.is_tracing(TraceLevel::kEvents)) {
    constexpr std::array kActionNames{"drops", "delays", "holds"};
    world_.trace("rule {} {} {} {} {} {} with probability {}", next_rule_id_,
                 kActionNames.at(static_cast<size_t>(rule.action)),
                 describe_message_types(rule.types), describe_hosts(rule.sources),
                 rule.is_bidirectional ? "<->" : "->", describe_hosts(rule.destinations),
                 rule.probability);
  }
  rules_.emplace(next_rule_id_, ActiveRule{std::move(rule)});
  return next_rule_id_++;
}

RuleId Network::partition_hosts(HostMask first, HostMask second) {
  return add_rule({.sources = first, .destinations = second, .is_bidirectional = true});
}

RuleId Network::drop_datagrams(HostMask sources, HostMask destinations) {
  return add_rule({.sources = sources,
                   .destinations = destinations,
                   .drops_announcements = true,
                   .predicate = [](const Message&) { return true; }});
}

RuleId Network::hide_addresses(HostMask sources, HostMask destinations) {
  return add_rule({.sources = sources, .destinations = destinations, .drops_own_calls = true});
}

void Network::remove_rule(RuleId id) {
  const auto rule = rules_.extract(id);
  if (!rule) return;
  world_.trace("rule {} ends after {} matches", id, rule.mapped().match_count);
  for (const Packet& packet : rule.mapped().held_packets) schedule_delivery(packet, {});
}

void Network::remove_all_rules() {
  while (!rules_.empty()) remove_rule(rules_.begin()->first);
}

void Network::send(PeerId source, PeerId destination, ByteView bytes) {
  if (AgreementGate::is_announcement(bytes)) {
    const auto drops_announcement = [&](const auto& rule) {
      return rule.second.drops_announcements &&
             rule.second.covers_link(get_host_index(source), get_host_index(destination));
    };
    if (std::ranges::none_of(rules_, drops_announcement) &&
        can_connect(get_host_index(source), get_host_index(destination))) {
      schedule_delivery({source, destination, std::make_shared<const Bytes>(bytes)}, {});
    }
  } else if (const auto message =
                 observe_message(source, get_mask(get_host_index(destination)), bytes)) {
    route_packet({source, destination, std::make_shared<const Bytes>(bytes)}, *message);
  }
}

void Network::multicast(PeerId source, ReplicaMask destinations, ByteView bytes) {
  const auto message = observe_message(source, destinations, bytes);
  if (!message) return;
  Packet packet{source, {}, std::make_shared<const Bytes>(bytes)};
  for (; packet.destination.value < kMaxReplicas; ++packet.destination) {
    if (contains_replica(destinations, packet.destination.value)) route_packet(packet, *message);
  }
}

bool Network::can_connect(HostIndex source, HostIndex destination) {
  for (const auto& [id, rule] : rules_) {
    if (rule.delays_calls && rule.covers_link(source, destination)) {
      world_.get_scheduler().add_blocking_time(2 * rule.delay);
    }
    if (rule.interrupts_calls(source, destination) &&
        world_.get_random().draw_chance(rule.probability)) {
      return false;
    }
  }
  return !world_.get_random().draw_chance(conditions_.loss_probability);
}

bool Network::is_cut(HostIndex source, HostIndex destination) const {
  return std::ranges::any_of(rules_, [&](const auto& rule) {
    return rule.second.probability >= 1 && rule.second.interrupts_calls(source, destination);
  });
}

std::optional<Message> Network::observe_message(PeerId source, HostMask destinations,
                                                ByteView bytes) {
  std::optional<Message> message = decode_packet(bytes);
  if (!message || bytes.size() > kMaxMessageBytes) {
    world_.report_violation("{} sent a message of {} bytes that its receiver would reject",
                            get_host_name(get_host_index(source)), bytes.size());
    return std::nullopt;
  }
  for (const Observer& observer : observers_) {
    observer(get_host_index(source), destinations, *message);
  }
  return message;
}

void Network::route_packet(const Packet& packet, const Message& message) {
  Random& random = world_.get_random();
  Duration extra_delay{};
  for (auto& [id, rule] : rules_) {
    if (!rule.covers_link(get_host_index(packet.source), get_host_index(packet.destination)) ||
        (rule.types >> message.index() & 1) == 0 || (rule.predicate && !rule.predicate(message)) ||
        !random.draw_chance(rule.probability)) {
      continue;
    }
    ++rule.match_count;
    if (rule.action == LinkRule::Action::kDrop) return trace_packet("dropped", packet);
    if (rule.action == LinkRule::Action::kHoldUntilRemoval) {
      return rule.held_packets.push_back(packet);
    }
    extra_delay += rule.delay;
  }
  if (random.draw_chance(conditions_.stray_probability)) {
    schedule_delivery(packet, random.draw_log_uniform(1ms, 2s));
  }
  if (random.draw_chance(conditions_.loss_probability)) return trace_packet("lost", packet);
  schedule_delivery(packet, extra_delay);
  if (random.draw_chance(conditions_.duplicate_probability)) {
    schedule_delivery(packet, extra_delay + random.draw_log_uniform(1us, 1ms));
  }
}

void Network::schedule_delivery(const Packet& packet, Duration extra_delay) {
  const HostIndex destination = get_host_index(packet.destination);
  Duration delay =
      conditions_.delay + extra_delay + world_.get_random().draw_exponential(conditions_.jitter);
  if (get_host_index(packet.source) % 3 != destination % 3) delay += conditions_.zone_delay;
  world_.get_scheduler().schedule_after(delay, [this, packet, destination] {
    trace_packet("arrived", packet);
    if (const Receiver& receiver = receivers_[destination]) {
      receiver(packet.source, packet.destination, packet.bytes);
    }
  });
}

void Network::trace_packet(std::string_view verb, const Packet& packet) {
  if (!world_.is_tracing(TraceLevel::kMessages) || AgreementGate::is_announcement(*packet.bytes)) {
    return;
  }
  const Message message = *decode_packet(*packet.bytes);
  if (std::holds_alternative<Heartbeat>(message) && !world_.is_tracing(TraceLevel::kHeartbeats)) {
    return;
  }
  world_.trace("  {} -> {} {} {}", get_host_name(get_host_index(packet.source)),
               get_host_name(get_host_index(packet.destination)), verb, describe_message(message));
}

}  // namespace cidrel::simulation
