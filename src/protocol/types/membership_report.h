#pragma once

#include <string>
#include <vector>

#include "protocol/types/membership.h"

namespace cidrel {

// The log that a node holds. It follows the Membership in an announcement and in a discovery's
// answer. Release 0.4.0 sends none, which reads as the default value.
struct ReportedLog {
  std::string name;    // Of the node.
  LogLineage lineage;  // Its ID is 0 for an empty disk.
  View view;
  bool is_serving = false;  // The log has a leader that a majority follows.
  // The node is a voter, and that was true a few seconds ago.
  bool has_served_recently = false;
  // The node has its Membership from an unsolicited announcement, and lacks the seal. It may be
  // that of a clone, so receivers drop the report.
  bool has_unproven_seal = false;
  CIDREL_FIELDS(name, lineage, view, is_serving, has_served_recently, has_unproven_seal)
};

struct MembershipReport {
  Membership membership;
  ReportedLog log;
  // The sender has yet to show that it gets this node's messages. It may be a clone at an address
  // that this node lacks.
  bool is_unsolicited = false;
  bool is_from_proxy = false;  // No member may then adopt the Membership.
  // The same holds for this, since a member of another cluster may have that address by now.
  bool is_for_removed_member = false;
};

// `encoded_log` may be empty or malformed. A later release may append fields to it.
inline MembershipReport decode_report(Membership membership, ByteView encoded_log) {
  MembershipReport report{std::move(membership)};
  if (!ByteReader(encoded_log).read(report.log)) report.log = {};
  return report;
}

// Its sender has an earlier release, so it may hold the log of its Membership without saying so.
inline bool lacks_reported_log(const MembershipReport& report) { return report.log.name.empty(); }

// The part of a node that chooses its Membership from what other nodes report.
class MembershipFollower {
 public:
  virtual ~MembershipFollower() = default;

  // The caller sets the name.
  virtual ReportedLog describe_log() = 0;
  // Gets another node's Membership that supersedes this node's. Returns false to ask for a
  // discovery.
  virtual bool handle_announcement(const MembershipReport& report) = 0;
  // Gets the answers of the replicas at the addresses that this node has. For a replica, they
  // include its own report from the start of the discovery.
  virtual void handle_discovery(std::vector<MembershipReport> reports) = 0;
  // Whether this is a formatted replica that has yet to choose the cluster's versions.
  virtual bool is_founding() const { return false; }
  // Gets the highest versions of another member's binary.
  virtual void limit_founding_versions(const Versions& /*supported_versions*/) {}
};

}  // namespace cidrel
