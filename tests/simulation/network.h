#pragma once

#include <functional>
#include <map>
#include <vector>

#include "protocol/types/messages.h"
#include "simulation/world.h"

namespace cidrel::simulation {

// Replica `i` is host `i`, and proxy `i` is host kMaxReplicas + `i`.
using HostIndex = uint32_t;
using HostMask = uint32_t;
inline constexpr uint32_t kMaxHosts = 16;
inline constexpr HostMask kAllHosts = (1 << kMaxHosts) - 1;
inline constexpr HostMask kAllReplicas = (1 << kMaxReplicas) - 1;
inline constexpr HostMask kAllProxies = kAllHosts & ~kAllReplicas;

// Each start of a proxy has a new PeerId.
inline HostIndex get_host_index(PeerId peer) { return peer.value % kMaxHosts; }
std::string get_host_name(HostIndex host);
std::string describe_hosts(HostMask hosts);

// Bit `i` stands for alternative `i` of Message.
using MessageTypeMask = uint32_t;
inline constexpr MessageTypeMask kAllMessageTypes = (1 << std::variant_size_v<Message>)-1;
template <typename... Types>
inline constexpr MessageTypeMask kMessageTypes = ((1u << get_variant_tag<Message, Types>()) | ...);

struct NetworkConditions {
  Duration delay = 50us;
  Duration zone_delay = 0us;  // Added between hosts whose indexes differ modulo 3.
  Duration jitter = 3us;      // The mean of an exponential extra delay.
  double loss_probability = 0;
  double duplicate_probability = 0;
  double stray_probability = 0;  // Of an extra copy that arrives up to 2 s later.
};

// A fault of the messages that match all of its conditions.
struct LinkRule {
  enum class Action { kDrop, kDelay, kHoldUntilRemoval };

  HostMask sources = kAllHosts;
  HostMask destinations = kAllHosts;
  MessageTypeMask types = kAllMessageTypes;
  Action action = Action::kDrop;
  double probability = 1;
  Duration delay{};
  bool delays_calls = false;         // `delay` applies to each direction of a TCP exchange too.
  bool drops_calls = false;          // TCP exchanges time out, whatever `types` is.
  bool drops_announcements = false;  // Otherwise they pass exactly if a TCP exchange would.
  bool drops_own_calls = false;      // Only the exchanges that `sources` begin time out.
  bool is_bidirectional = false;
  std::function<bool(const Message&)> predicate;
};
using RuleId = uint64_t;

class Network {
 public:
  using Receiver = std::function<void(PeerId source, PeerId destination, const SharedBytes&)>;
  // Sees each message when it is sent, before any fault. It must not call into a host.
  using Observer = std::function<void(HostIndex source, HostMask destinations, const Message&)>;

  explicit Network(World& world) : world_(world) {}

  void attach_host(HostIndex host, Receiver receiver) { receivers_[host] = std::move(receiver); }
  const Receiver& get_receiver(HostIndex host) const { return receivers_[host]; }
  void add_observer(Observer observer) { observers_.push_back(std::move(observer)); }
  void set_conditions(const NetworkConditions& conditions) { conditions_ = conditions; }

  RuleId add_rule(LinkRule rule);
  // Drops everything between the two sets, both ways.
  RuleId partition_hosts(HostMask first, HostMask second);
  RuleId isolate_hosts(HostMask hosts) { return partition_hosts(hosts, kAllHosts & ~hosts); }
  // As if `sources` had no address for `destinations`, whose calls they still answer.
  RuleId drop_datagrams(HostMask sources, HostMask destinations);
  // As if `destinations` had moved: they still reach `sources`, which do not even call them.
  RuleId hide_addresses(HostMask sources, HostMask destinations);
  // The messages that the rule held are delivered. An unknown `id` is ignored.
  void remove_rule(RuleId id);
  void remove_all_rules();
  // The number of messages that the rule has affected.
  uint64_t get_match_count(RuleId id) const { return rules_.at(id).match_count; }

  void send(PeerId source, PeerId destination, ByteView bytes);
  void multicast(PeerId source, ReplicaMask destinations, ByteView bytes);
  // Draws whether a TCP exchange between two hosts succeeds, and blocks the caller for its delay.
  bool can_connect(HostIndex source, HostIndex destination);
  // Whether every packet of a TCP exchange is dropped, so that it fails only at its timeout.
  bool is_cut(HostIndex source, HostIndex destination) const;

 private:
  struct Packet {
    PeerId source;
    PeerId destination;
    SharedBytes bytes;
  };
  struct ActiveRule : LinkRule {
    std::vector<Packet> held_packets;
    uint64_t match_count = 0;
    bool covers_link(HostIndex source, HostIndex destination) const;
    bool interrupts_calls(HostIndex source, HostIndex destination) const;
  };

  std::optional<Message> observe_message(PeerId source, HostMask destinations, ByteView bytes);
  void route_packet(const Packet& packet, const Message& message);
  void schedule_delivery(const Packet& packet, Duration extra_delay);
  void trace_packet(std::string_view verb, const Packet& packet);

  World& world_;
  NetworkConditions conditions_;
  std::array<Receiver, kMaxHosts> receivers_;
  std::vector<Observer> observers_;
  std::map<RuleId, ActiveRule> rules_;
  RuleId next_rule_id_ = 1;
};

}  // namespace cidrel::simulation
