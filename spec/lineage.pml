/* Which Membership a replica or a proxy adopts when several logs exist. See README.md. */

/* Each log has one group of voters, which acts as a whole. The others branch from ORIGINAL. */
#define ORIGINAL 0
#define RENEWAL 1   /* Snapshots of the voters, at addresses of the original's members. */
#define SUCCESSOR 2 /* An accepted loss, at such addresses. */
#define CLONE 3     /* Either of those, at other addresses. It still announces to the original. */
#define LOGS 4
#define LAST_GENERATION 2

mtype = { ABSENT, DOWN, SERVING, STOPPED }
mtype state[LOGS] = ABSENT;
byte branch_generation[LOGS]; /* The original's last generation that the log contains. */
bool has_later_epoch[LOGS], is_established[LOGS];

/* The Membership that each group holds: the log of its seal, and its generation. */
byte sealed_log[LOGS], generation[LOGS];

bool has_met_successor, has_met_later_original, is_stop_stored, is_removed;
bool has_successor_moved; /* After its takeover. It then announces as the clone does. */
byte proxy_log;
bool has_proxy_left_original;

#define EXISTS(log) (state[log] != ABSENT)
#define REPLACES(log, other) ((log) != ORIGINAL && (other) == ORIGINAL)
#define EPOCH(log) (has_later_epoch[log] && is_established[log])
#define SUPERSEDES(sender, own) \
  (EPOCH(sender) > EPOCH(own) || (EPOCH(sender) == EPOCH(own) && generation[sender] > generation[own]))

#ifdef BUG_ANCESTOR_SEAL_ADOPTED
#define PRECEDES_BRANCH(sender, own) true
#else
#define PRECEDES_BRANCH(sender, own) (generation[sender] <= branch_generation[own])
#endif

#ifdef BUG_DESCENDANT_SEAL_ADOPTED
#define IS_OWN_SEAL(sender, own) (sealed_log[sender] == (own) || REPLACES(sealed_log[sender], own))
#else
#define IS_OWN_SEAL(sender, own) (sealed_log[sender] == (own))
#endif

#define BELONGS_TO_LOG(sender, own) (EPOCH(sender) == EPOCH(own) && \
  (IS_OWN_SEAL(sender, own) || (REPLACES(own, sealed_log[sender]) && PRECEDES_BRANCH(sender, own))))

#if defined(BUG_UNESTABLISHED_SUCCESSOR)
#define IS_LOSS_SUCCESSOR(sender, own) (has_later_epoch[sender] && REPLACES(sender, own))
#elif defined(BUG_EPOCH_ORDERS_SIBLINGS)
#define IS_LOSS_SUCCESSOR(sender, own) (EPOCH(sender) > EPOCH(own))
#else
#define IS_LOSS_SUCCESSOR(sender, own) (EPOCH(sender) && REPLACES(sender, own))
#endif

#ifdef BUG_ANNOUNCEMENT_CHANGES_LOG
#define MAY_CHANGE_LOG(sender) true
#else
#define MAY_CHANGE_LOG(sender) ((sender) != CLONE && ((sender) != SUCCESSOR || !has_successor_moved))
#endif

/* Whether the addresses that the takeover has recorded are those of the original's members. */
#ifdef BUG_TAKEOVER_ADDRESSES_IGNORED
#define HAS_KNOWN_TAKEOVER(sender) true
#else
#define HAS_KNOWN_TAKEOVER(sender) ((sender) == SUCCESSOR)
#endif

#ifdef BUG_MAJORITY_IGNORES_SUCCESSOR
#define OBEYS_SUCCESSOR(own) (state[own] != SERVING)
#else
#define OBEYS_SUCCESSOR(own) true
#endif

#ifdef BUG_RENEWAL_STOPS_MAJORITY
#define OBEYS_RENEWAL(own) true
#else
#define OBEYS_RENEWAL(own) (state[own] != SERVING)
#endif

#ifdef BUG_RENEWAL_IGNORES_ORIGINAL
#define OBEYS_ORIGINAL(own) (state[own] != SERVING)
#else
#define OBEYS_ORIGINAL(own) true
#endif

#ifdef BUG_PROXY_RETURNS
#define PROXY_MAY_USE(log) true
#else
#define PROXY_MAY_USE(log) ((log) != ORIGINAL || !has_proxy_left_original)
#endif

inline stop_log(own, sender) {
  assert(sender != CLONE);
  assert(state[own] != SERVING || (own == ORIGINAL && sender == SUCCESSOR && is_established[sender]) ||
         (own == RENEWAL && state[sender] == SERVING));
  state[own] = STOPPED
}

/* An announcement, or the answer to a discovery. A discovery never reaches the clone. */
inline receive_report(own, sender) {
  if
  :: MAY_CHANGE_LOG(sender) && IS_LOSS_SUCCESSOR(sender, own) ->
    has_met_successor = true;
    if
    :: OBEYS_SUCCESSOR(own) ->
      stop_log(own, sender);
#ifdef BUG_REMOVAL_NOT_STORED
      is_stop_stored = !is_removed
#else
      is_stop_stored = true
#endif
    :: else
    fi
  :: !MAY_CHANGE_LOG(sender) && HAS_KNOWN_TAKEOVER(sender) && IS_LOSS_SUCCESSOR(sender, own) ->
    has_met_successor = true;
    stop_log(own, sender);
#ifndef BUG_SUSPENSION_NOT_STORED
    is_stop_stored = true
#endif
  :: SUPERSEDES(sender, own) && BELONGS_TO_LOG(sender, own) ->
    sealed_log[own] = sealed_log[sender];
    generation[own] = generation[sender];
    assert(sealed_log[own] == own || generation[own] <= branch_generation[own])
  :: MAY_CHANGE_LOG(sender) && REPLACES(sender, own) && !has_later_epoch[sender] &&
     state[sender] == SERVING && OBEYS_RENEWAL(own) -> stop_log(own, sender)
  :: own == RENEWAL && sender == ORIGINAL && state[sender] == SERVING &&
     generation[sender] > branch_generation[own] ->
    has_met_later_original = true;
    if
    :: OBEYS_ORIGINAL(own) -> stop_log(own, sender)
    :: else
    fi
  :: else
  fi
}
#define CAN_RECEIVE(own, sender) \
  ((own) != (sender) && (own) != CLONE && EXISTS(sender) && (state[own] == SERVING || state[own] == DOWN))

inline branch_log(log, from_generation, is_loss) {
  state[log] = (is_loss -> DOWN : SERVING);
  has_later_epoch[log] = is_loss;
  branch_generation[log] = from_generation;
  /* A takeover begins a generation of its own. */
  sealed_log[log] = (is_loss -> log : ORIGINAL);
  generation[log] = from_generation + is_loss
}
#define CAN_BRANCH(log, from_generation) (!EXISTS(log) && (from_generation) <= generation[ORIGINAL])

proctype Group(byte log) {
end:
  do
  :: d_step { log != SUCCESSOR && CAN_BRANCH(log, 0) -> branch_log(log, 0, false) }
  :: d_step { log != SUCCESSOR && CAN_BRANCH(log, 1) -> branch_log(log, 1, false) }
  :: d_step { log != RENEWAL && CAN_BRANCH(log, 0) -> branch_log(log, 0, true) }
  :: d_step { log != RENEWAL && CAN_BRANCH(log, 1) -> branch_log(log, 1, true) }
  :: d_step { state[log] == DOWN -> state[log] = SERVING; is_established[log] = has_later_epoch[log] }
  :: d_step { state[log] == SERVING -> state[log] = DOWN }
  :: d_step { log == SUCCESSOR && is_established[log] -> has_successor_moved = true }
  /* A restart forgets a stop that is not stored. */
  :: d_step { state[log] == STOPPED && !is_stop_stored ->
    state[log] = DOWN;
    has_met_later_original = has_met_later_original && log != RENEWAL
  }
  :: d_step {
    state[log] == SERVING && generation[log] < LAST_GENERATION ->
    generation[log]++;
    sealed_log[log] = log;
    is_removed = is_removed || log == SUCCESSOR
  }
  /* It acknowledges a write. */
  :: d_step { state[log] == SERVING -> assert(log != ORIGINAL || !has_met_successor) }
  :: d_step { state[log] == SERVING -> assert(log != RENEWAL || !has_met_later_original) }
  :: d_step { CAN_RECEIVE(log, ORIGINAL) -> receive_report(log, ORIGINAL) }
  :: d_step { CAN_RECEIVE(log, RENEWAL) -> receive_report(log, RENEWAL) }
  :: d_step { CAN_RECEIVE(log, SUCCESSOR) -> receive_report(log, SUCCESSOR) }
  :: d_step { CAN_RECEIVE(log, CLONE) -> receive_report(log, CLONE) }
  /* The proxy discovers this log. */
  :: d_step {
    log != CLONE && state[log] == SERVING && log != proxy_log && PROXY_MAY_USE(log) &&
    (REPLACES(log, proxy_log) || state[proxy_log] != SERVING) ->
    assert(!REPLACES(proxy_log, log));
#ifdef PROBE_PROXY_LOWERS_GENERATION
    assert(generation[log] >= generation[proxy_log]);
#endif
    has_proxy_left_original = true;
    proxy_log = log
  }
  od
}

init {
  atomic {
    state[ORIGINAL] = SERVING;
    run Group(ORIGINAL);
    run Group(RENEWAL);
    run Group(SUCCESSOR);
    run Group(CLONE)
  }
}
