/* A learner or the archive holds one committed write of three voters. See README.md. */

#define REPLICAS 3
#define LAST_VIEW 3

byte view[REPLICAS], newest_view;
bool is_leading[REPLICAS], is_incomplete[REPLICAS], holds_write[REPLICAS];
bool has_evidence[REPLICAS];
bool has_majority_answered[REPLICAS]; /* In its view, and since it has the evidence. */
bool is_committed, is_rolled_back;
byte informed_replicas; /* Those that the witness has reached since the rollback. */

#define IS_DISPUTED(replica) (has_evidence[replica] && !holds_write[replica])
#define ARE_COMPLETE(first, second) (!is_incomplete[first] && !is_incomplete[second])
#define FOLLOWS(peer, leader) (is_leading[leader] && view[peer] == view[leader] && ARE_COMPLETE(peer, leader))

#ifdef BUG_DISPUTED_LEADER_SERVES
#define MAY_SERVE(leader) true
#else
#define MAY_SERVE(leader) (!IS_DISPUTED(leader))
#endif

#ifdef BUG_VERDICT_WITHOUT_MAJORITY
#define IS_CURRENT(leader) true
#else
#define IS_CURRENT(leader) has_majority_answered[leader]
#endif

proctype Replica(byte self; byte peer) {
  byte replica;
end:
  do
  /* A view change with `peer`. */
  :: d_step {
    newest_view < LAST_VIEW && ARE_COMPLETE(self, peer) ->
    newest_view++;
    view[self] = newest_view;
    view[peer] = newest_view;
    holds_write[self] = holds_write[self] || holds_write[peer];
    holds_write[peer] = holds_write[self];
    is_leading[self] = true;
    is_leading[peer] = false;
    has_majority_answered[self] = false
  }
  :: d_step {
    FOLLOWS(peer, self) && !is_committed ->
    holds_write[self] = true;
    holds_write[peer] = true;
    is_committed = true
  }
  /* Every disk returns to before the write, across a reboot. */
  :: d_step {
    is_committed && !is_rolled_back ->
    is_rolled_back = true;
    for (replica : 0 .. REPLICAS - 1) {
      holds_write[replica] = false;
      is_leading[replica] = false;
      has_evidence[replica] = false
    }
    replica = 0
  }
  :: d_step {
    is_committed && !has_evidence[self] ->
#ifdef BUG_ONLY_LEADER_KEEPS_EVIDENCE
    has_evidence[self] = is_leading[self];
#else
    has_evidence[self] = true;
#endif
#ifndef BUG_EARLIER_ANSWER_COUNTS
    has_majority_answered[self] = false;
#endif
    informed_replicas = informed_replicas | is_rolled_back << self
  }
  :: d_step { FOLLOWS(peer, self) -> has_majority_answered[self] = true }
  :: d_step {
    is_leading[self] && IS_DISPUTED(self) && IS_CURRENT(self) ->
    assert(is_rolled_back);
#ifdef PROBE_SUCCESSOR_STOPS_TOO
    assert(!is_incomplete[peer]);
#endif
    is_leading[self] = false;
    is_incomplete[self] = true
  }
  /* A result, or the end of the third replica's recovery. */
  :: d_step {
    FOLLOWS(peer, self) && MAY_SERVE(self) ->
    assert(informed_replicas != (1 << REPLICAS) - 1);
    replica = REPLICAS - self - peer;
    holds_write[replica] = (is_incomplete[replica] -> holds_write[self] : holds_write[replica]);
    is_incomplete[replica] = false;
    replica = 0
  }
  od
}

init {
  atomic {
    run Replica(0, 1); run Replica(0, 2);
    run Replica(1, 0); run Replica(1, 2);
    run Replica(2, 0); run Replica(2, 1)
  }
}
