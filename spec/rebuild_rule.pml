/* How a candidate rebuilds the log when some logs are unconfirmed. Included by reboots.pml and
 * unconfirmed_logs.pml. Logs are sorted sets of keys, and all sets are bit masks. */

#define F (REPLICAS / 2)
#define MAJORITY (F + 1)
#define SUPER_QUORUM (MAJORITY + MAJORITY / 2)
#define BIT(i) (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define THROUGH(set, key) ((set) & (BIT((key) + 1) - 1))
#define AFTER(set, key) ((set) & ~(BIT((key) + 1) - 1))
#define COUNT(s) (HAS(s, 0) + HAS(s, 1) + HAS(s, 2) + HAS(s, 3) + HAS(s, 4) + HAS(s, 5) + HAS(s, 6))
#define ALL_REPLICAS (BIT(REPLICAS) - 1)

/* The designated quorum of every view, or 0 for the super-quorum. */
#ifndef DESIGNATED
#define DESIGNATED 0
#endif
#if DESIGNATED
#define IS_FAST_QUORUM(set) (((set) & DESIGNATED) == DESIGNATED)
#else
#define IS_FAST_QUORUM(set) (COUNT(set) >= SUPER_QUORUM)
#endif

#ifdef BUG_MAJORITY_OF_ANY_LOGS
#define UNCONFIRMED_QUORUM MAJORITY
#else
#define UNCONFIRMED_QUORUM (MAJORITY + 1)
#endif

mtype = { REBUILT, TOO_FEW_LOGS, AMBIGUOUS }

/* The inputs of rebuild_log. */
hidden byte reporters, unconfirmed_reporters;
hidden byte reported_normal_view[REPLICAS], reported_log[REPLICAS], reported_synced[REPLICAS];
/* Its outputs. */
hidden byte rebuild_status, rebuilt_log;

hidden byte member, best, holders, next_holders, key_holders, possible_voters;
hidden byte next_key, candidate_key, first_key, qualified_count, is_qualified;

/* Sets is_qualified to whether key_holders may be all that remains of a fast quorum. */
inline check_key_holders() {
  possible_voters = key_holders | (ALL_REPLICAS & ~reporters);
  is_qualified = IS_FAST_QUORUM(possible_voters);
#ifndef BUG_NO_FORGOTTEN_VOTE
  for (member : 0 .. REPLICAS - 1) {
    is_qualified = is_qualified ||
                   (HAS(unconfirmed_reporters, member) && IS_FAST_QUORUM(possible_voters | BIT(member)))
  }
#endif
  is_qualified = is_qualified && key_holders != 0
}

inline append_qualified_keys() {
  for (candidate_key : first_key .. KEY_COUNT - 1) {
    key_holders = 0;
    for (member : 0 .. REPLICAS - 1) {
      key_holders = key_holders | (holders & (HAS(reported_log[member], candidate_key) << member))
    }
    check_key_holders();
    rebuilt_log = rebuilt_log | (is_qualified << candidate_key)
  }
}

inline append_qualified_sequence() {
  do
  :: qualified_count = 0;
    for (candidate_key : first_key .. KEY_COUNT - 1) {
      key_holders = 0;
      for (member : 0 .. REPLICAS - 1) {
        key_holders = key_holders | (holders & ((THROUGH(reported_log[member], candidate_key) >> first_key ==
                                                 BIT(candidate_key - first_key)) << member))
      }
      check_key_holders();
      if
      :: is_qualified -> qualified_count++; next_key = candidate_key; next_holders = key_holders
      :: else
      fi
    }
#ifdef BUG_GUESS_WHEN_AMBIGUOUS
    qualified_count = (qualified_count > 0);
#endif
    if
    :: qualified_count == 0 -> break
    :: qualified_count > 1 -> rebuild_status = AMBIGUOUS; break
    :: else -> rebuilt_log = rebuilt_log | BIT(next_key); holders = next_holders; first_key = next_key + 1
    fi
  od
}

inline rebuild_log() {
  rebuild_status = REBUILT;
  holders = reporters & ~unconfirmed_reporters;
  if
  :: COUNT(holders) >= MAJORITY -> reporters = holders; unconfirmed_reporters = 0
  :: else -> rebuild_status = (COUNT(reporters) >= UNCONFIRMED_QUORUM -> REBUILT : TOO_FEW_LOGS)
  fi;
  if
  :: rebuild_status == REBUILT ->
    best = 0;
    for (member : 0 .. REPLICAS - 1) {
      best = (HAS(reporters, member) &&
              (!HAS(reporters, best) || reported_normal_view[member] * 256 + reported_synced[member] >
                                        reported_normal_view[best] * 256 + reported_synced[best])
              -> member : best)
    }
    holders = 0;
    for (member : 0 .. REPLICAS - 1) {
      holders = holders | (reporters & ((reported_normal_view[member] == reported_normal_view[best]) << member))
    }
    rebuilt_log = reported_synced[best];
    first_key = 0;
    do
    :: BIT(first_key) <= rebuilt_log -> first_key++
    :: else -> break
    od;
#ifdef BUG_KEYS_QUALIFY_SEPARATELY
    append_qualified_keys()
#else
    if
    :: unconfirmed_reporters == 0 -> append_qualified_keys()
    :: else -> append_qualified_sequence()
    fi
#endif
  :: else
  fi;
  skip
}
