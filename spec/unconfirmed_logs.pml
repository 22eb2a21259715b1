/* One view change, over every combination of unsynced logs, absent and unconfirmed replicas, and one
 * rolled-back disk. See README.md. */

#define KEY_COUNT KEYS
#include "rebuild_rule.pml"

#define ABSENT 0
#define CONFIRMED 1
#define UNCONFIRMED 2
#define VOTED_LOG(r) (replica_case[r] % BIT(KEYS))
#define PRESENCE(r) (replica_case[r] / BIT(KEYS))

/* The numbers of logs with which docs/protocol.md says that two sequences can qualify. */
#define MAY_BE_AMBIGUOUS(log_count) \
  ((REPLICAS == 5 && (log_count) == 4) || (DESIGNATED != 0 && (log_count) == MAJORITY + 1))

byte replica_case[REPLICAS];
hidden byte i, key, sequence, voters, committed_log, rolled_back, old_log;

/* Sets committed_log to the longest sequence that a fast quorum has voted for. */
inline find_committed_log() {
  committed_log = 0;
  for (key : 0 .. KEYS - 1) {
    for (sequence : BIT(key) .. BIT(key + 1) - 1) {
      voters = 0;
      for (i : 0 .. REPLICAS - 1) { voters = voters | ((THROUGH(VOTED_LOG(i), key) == sequence) << i) }
      committed_log = (IS_FAST_QUORUM(voters) -> sequence : committed_log)
    }
  }
}

/* Replica rolled_back reports old_log. */
inline check_rebuild() {
  reporters = 0;
  unconfirmed_reporters = 0;
  for (i : 0 .. REPLICAS - 1) {
    reporters = reporters | ((PRESENCE(i) != ABSENT) << i);
    unconfirmed_reporters = unconfirmed_reporters | ((PRESENCE(i) == UNCONFIRMED) << i);
    reported_log[i] = (i == rolled_back -> old_log : VOTED_LOG(i))
  }
  rebuild_log();
  for (key : 0 .. KEYS - 1) {
    assert(rebuild_status != REBUILT || BIT(key) > committed_log || HAS(rebuilt_log, key) == HAS(committed_log, key))
  }
  assert(rebuild_status != AMBIGUOUS || MAY_BE_AMBIGUOUS(COUNT(reporters)))
}

init {
  byte r, choice;
  /* Replicas are interchangeable inside and outside the designated quorum, so their cases are sorted. */
  for (r : 0 .. REPLICAS - 1) {
    atomic {
      choice = (r > 0 && HAS(DESIGNATED, r) == HAS(DESIGNATED, r - 1) -> choice : 0);
      select (choice : choice .. 3 * BIT(KEYS) - 1);
      replica_case[r] = choice
    }
  }
  choice = 0;
  d_step {
    find_committed_log();
    rolled_back = REPLICAS;
    check_rebuild();
    for (rolled_back : 0 .. REPLICAS - 1) {
      if
      :: PRESENCE(rolled_back) == UNCONFIRMED -> for (old_log : 0 .. BIT(KEYS) - 1) { check_rebuild() }
      :: else
      fi
    }
    skip
  }
}
