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
  CIDREL_FIELDS(name, lineage, view, is_serving)
};

struct MembershipReport {
  Membership membership;
  ReportedLog log;
};

// `encoded_log` may be empty or malformed. A later release may append fields to it.
inline MembershipReport decode_report(Membership membership, ByteView encoded_log) {
  MembershipReport report{std::move(membership)};
  if (!ByteReader(encoded_log).read(report.log)) report.log = {};
  return report;
}

// The part of a node that chooses its Membership from what other nodes report.
class MembershipFollower {
 public:
  virtual ~MembershipFollower() = default;

  // The caller sets the name.
  virtual ReportedLog describe_log() = 0;
  // Gets a member's Membership that supersedes this node's. Returns false to ask for a discovery.
  virtual bool handle_announcement(const MembershipReport& report) = 0;
  // Gets the answers of the replicas at the addresses that this node has. For a replica, they
  // include its own report from the start of the discovery.
  virtual void handle_discovery(std::vector<MembershipReport> reports) = 0;
};

}  // namespace cidrel
