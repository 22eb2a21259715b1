#pragma once

#include <functional>
#include <set>

#include "protocol/types/membership_report.h"

namespace cidrel {

// Chooses a proxy's Membership: the newest one of its log, or that of another log which serves in
// its place, whatever the generation. It never returns to a log that it knows to be replaced.
class ProxyMembershipSelector final : public MembershipFollower {
 public:
  struct ProxyLog {
    LogId id;  // That LogSelector has chosen.
    bool is_ready = false;
  };

  // `adopt_membership` changes `membership`, which outlives the selector.
  ProxyMembershipSelector(const Membership& membership, std::function<ProxyLog()> get_proxy_log,
                          std::function<void(const Membership&)> adopt_membership,
                          std::function<void(LogId)> add_replaced_log)
      : membership_(membership),
        get_proxy_log_(std::move(get_proxy_log)),
        adopt_membership_(std::move(adopt_membership)),
        add_replaced_log_(std::move(add_replaced_log)) {}

  // It is not serving until a discovery has asked which logs the current one replaces.
  ReportedLog describe_log() override;
  bool handle_announcement(const MembershipReport& report) override;
  void handle_discovery(std::vector<MembershipReport> reports) override;

 private:
  // Returns whether the proxy is ready.
  bool update_log_id();
  bool continues_log(const MembershipReport& report) const;
  void detect_rollback(const MembershipReport& current);
  void record_log(const ReportedLog& log);

  const Membership& membership_;
  std::function<ProxyLog()> get_proxy_log_;
  std::function<void(const Membership&)> adopt_membership_;
  std::function<void(LogId)> add_replaced_log_;
  LogId selected_id_;
  LogId log_id_;  // The newer of `selected_id_` and the ID of an adopted report.
  LogId discovered_log_id_;
  std::set<LogId> replaced_ids_;
  View compared_view_;                  // The first of the generation at the previous discovery.
  uint32_t rollback_report_count_ = 0;  // Of consecutive discoveries.
  bool has_discovered_ = false;
};

}  // namespace cidrel
