/* Commit and view change with reboots, each of which may roll the disk back. See README.md. */

/* As in cidrel.pml, each view but the last has KEYS keys, and a log's bit mask stands for its hash. */
#define KEY_COUNT (KEYS * LAST_VIEW)
#include "rebuild_rule.pml"

#define LEADER(v) ((v) % REPLICAS)
#define AT(v, r) ((v) * REPLICAS + (r))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* The sets of replicas that may reboot with their disk intact, and with it rolled back. */
#ifndef ROLLING_BACK
#define ROLLING_BACK ALL_REPLICAS
#endif
#ifndef REBOOTING
#define REBOOTING ALL_REPLICAS
#endif

mtype = { FOLLOWING, LEADING, CHANGING_VIEW, REGISTERING }
#define IS_NORMAL(r) (role[r] == FOLLOWING || role[r] == LEADING)

/* Replicas. Every step is durable at once; cidrel.pml covers flushes that lag. Reboots are numbered,
 * and an incarnation vector is the set of the reboots that a replica knows of. */
mtype role[REPLICAS];
byte view[REPLICAS], last_normal_view[REPLICAS], vector[REPLICAS], log[REPLICAS], synced[REPLICAS];
byte unconfirmed, barred_candidates;
byte own_reboots[REPLICAS];
#define IS_SUPERSEDED(r, sent, known) (((known) & own_reboots[r] & ~(sent)) != 0)

/* The peers that have recorded a registering replica's incarnation, and their highest view. */
byte recorders[REPLICAS], recorder_reboots[REPLICAS], recorder_view[REPLICAS];

/* Messages stay here forever, so each can arrive at any later time, repeatedly, or never. */
byte started_views = 1;
byte start_log[LAST_VIEW + 1], leader_log[LAST_VIEW + 1], leader_vector[LAST_VIEW + 1];
byte confirming_log[AT(LAST_VIEW + 1, 0)]; /* Of the first sync with the replica's part of leader_vector. */
byte log_senders[LAST_VIEW + 1], unconfirmed_senders[LAST_VIEW + 1];
byte sent_normal_view[AT(LAST_VIEW + 1, 0)], sent_log[AT(LAST_VIEW + 1, 0)];
byte sent_synced[AT(LAST_VIEW + 1, 0)], sent_vector[AT(LAST_VIEW + 1, 0)];

/* The proxy follows one arbitrary key. */
byte target, result_log, result_vector;
byte vote_log[REPLICAS], vote_vector[REPLICAS], matching_voters, acknowledgers;
bool is_committed;
#define TARGET_VIEW (target / KEYS)

/* The snapshot of one disk, if snapshot_owner is a replica. */
byte snapshot_owner = REPLICAS;
byte snapshot_view, snapshot_normal_view, snapshot_vector, snapshot_log, snapshot_synced;
byte reboot_count, rollback_count;
byte rolled_back; /* The replicas that have not been confirmed since a rollback. */

hidden byte i, merged, is_valid;

/* The promise: every later view starts with the log that a committed result was computed on. Votes
 * that can no longer matter are cleared, which merges equivalent states. */
inline check_commit() {
  if
  :: result_log != 0 ->
    for (i : 0 .. REPLICAS - 1) {
      matching_voters = matching_voters | ((vote_log[i] == result_log && vote_vector[i] == result_vector) << i);
      vote_log[i] = 0;
      vote_vector[i] = 0
    }
    matching_voters = matching_voters | acknowledgers;
    is_committed = is_committed || IS_FAST_QUORUM(matching_voters) || COUNT(acknowledgers) >= MAJORITY
  :: else
  fi;
  if
  :: is_committed ->
    matching_voters = 0;
    acknowledgers = 0;
    for (i : TARGET_VIEW + 1 .. LAST_VIEW) {
      assert(!HAS(started_views, i) || THROUGH(start_log[i], target) == result_log)
    }
  :: else
  fi;
  skip
}

#ifdef BUG_VOTE_WITHOUT_VECTOR
#define VOTE_VECTOR(r) 0
#else
#define VOTE_VECTOR(r) vector[r]
#endif

inline send_vote(r) {
  if
  :: view[r] == TARGET_VIEW && HAS(log[r], target) ->
    vote_log[r] = THROUGH(log[r], target);
    vote_vector[r] = VOTE_VECTOR(r);
    acknowledgers = acknowledgers | (HAS(synced[r], target) << r);
    check_commit()
  :: else
  fi;
  skip
}

/* Delaying a vote adds a behavior only if it would overwrite one that may yet match the result. */
inline send_vote_unless_pending(r) {
  if
  :: vote_log[r] == 0 || result_log != 0 -> send_vote(r)
  :: else
  fi
}

inline publish_vector(r) {
  for (i : 0 .. REPLICAS - 1) {
    if
    :: IS_SUPERSEDED(i, leader_vector[view[r]], vector[r]) -> confirming_log[AT(view[r], i)] = log[r]
    :: else
    fi
  }
  leader_vector[view[r]] = vector[r]
}

inline install_log(r, entries) {
  log[r] = entries;
  synced[r] = entries;
  last_normal_view[r] = view[r]
}

inline confirm_disk(r) {
  unconfirmed = unconfirmed & ~BIT(r);
  rolled_back = rolled_back & ~BIT(r)
}

inline send_log(r) {
  log_senders[view[r]] = log_senders[view[r]] | BIT(r);
  unconfirmed_senders[view[r]] = (unconfirmed_senders[view[r]] & ~BIT(r)) | (unconfirmed & BIT(r));
  sent_normal_view[AT(view[r], r)] = last_normal_view[r];
  sent_log[AT(view[r], r)] = log[r];
  sent_synced[AT(view[r], r)] = synced[r];
  sent_vector[AT(view[r], r)] = vector[r]
}

/* Nothing reads such a log again. Clearing it merges equivalent states. */
inline clear_final_logs() {
  for (i : 0 .. REPLICAS - 1) {
    if
    :: view[i] == LAST_VIEW && HAS(started_views, LAST_VIEW) && i != LEADER(LAST_VIEW) && !IS_NORMAL(i) ->
      log[i] = 0; synced[i] = 0; last_normal_view[i] = 0
    :: else
    fi
  }
  skip
}

/* The logs of `rebooted_members` count as unconfirmed too, which stands for further reboots. */
inline start_view(r, members, rebooted_members) {
  merged = vector[r];
  for (i : 0 .. REPLICAS - 1) { merged = merged | (HAS(members, i) * sent_vector[AT(view[r], i)]) }
  is_valid = true;
  for (i : 0 .. REPLICAS - 1) {
#ifndef BUG_VIEW_CHANGE_WITHOUT_VECTOR
    is_valid = is_valid && !(HAS(members, i) && IS_SUPERSEDED(i, sent_vector[AT(view[r], i)], merged));
#endif
    reported_normal_view[i] = sent_normal_view[AT(view[r], i)];
    reported_log[i] = sent_log[AT(view[r], i)];
    reported_synced[i] = sent_synced[AT(view[r], i)]
  }
  reporters = members;
  unconfirmed_reporters = members & (unconfirmed_senders[view[r]] | rebooted_members);
  rebuild_log();
  if
  :: is_valid && rebuild_status == REBUILT ->
    assert(!HAS(started_views, view[r]));
#ifdef PROBE_REBUILD_WITH_FORGOTTEN_COMMIT
    assert(!is_committed || !HAS(unconfirmed_reporters & rolled_back, r) || HAS(log[r], target));
#endif
    vector[r] = merged;
    install_log(r, rebuilt_log);
    role[r] = LEADING;
    confirm_disk(r);
    started_views = started_views | BIT(view[r]);
    start_log[view[r]] = rebuilt_log;
    leader_log[view[r]] = rebuilt_log;
    publish_vector(r);
    log_senders[view[r]] = 0;
    unconfirmed_senders[view[r]] = 0;
    for (i : AT(view[r], 0) .. AT(view[r], REPLICAS - 1)) {
      sent_normal_view[i] = 0; sent_log[i] = 0; sent_synced[i] = 0; sent_vector[i] = 0
    }
    clear_final_logs();
    check_commit()
  :: else
  fi;
  skip
}

inline clear_recorders(r) {
  recorders[r] = 0;
  recorder_reboots[r] = 0;
  recorder_view[r] = 0
}

inline resume_role(r) {
  clear_recorders(r);
  role[r] = (view[r] == last_normal_view[r] -> FOLLOWING : CHANGING_VIEW)
}

/* incarnations.pml shows that the two phases yield an incarnation above every one that was used. */
inline reboot_machine(r) {
  own_reboots[r] = own_reboots[r] | BIT(reboot_count);
  reboot_count++;
  barred_candidates = barred_candidates & ~BIT(r);
#ifdef BUG_TRUST_REBOOTED_DISK
  resume_role(r)
#else
  vector[r] = vector[r] | own_reboots[r];
  unconfirmed = unconfirmed | BIT(r);
  clear_recorders(r);
  role[r] = REGISTERING
#endif
}

#ifdef BUG_REGISTER_WITH_F_PEERS
#define RECORDER_QUORUM F
#else
#define RECORDER_QUORUM MAJORITY
#endif

#ifdef BUG_CONFIRM_WITHOUT_RECORDERS
#define CONFIRMATION_QUORUM 0
#else
#define CONFIRMATION_QUORUM F
#endif

#ifdef BUG_TWO_ROLLBACKS
#define MAY_ROLL_BACK(r) true
#else
#define MAY_ROLL_BACK(r) ((rolled_back & ~BIT(r)) == 0)
#endif

#ifdef BUG_OPERATOR_CONFIRMS_ROLLBACK
#define MAY_OPERATOR_CONFIRM(r) true
#else
#define MAY_OPERATOR_CONFIRM(r) (!HAS(rolled_back, r))
#endif

#define HAS_FRESH_SYNC(r) (!IS_SUPERSEDED(r, leader_vector[view[r]], vector[r]))
#define HAS_LEADER_LOG(r) (synced[r] >= confirming_log[AT(view[r], r)])
#if defined(BUG_CONFIRM_ON_STALE_SYNC)
#define IS_CAUGHT_UP(r) HAS_LEADER_LOG(r)
#elif defined(BUG_CONFIRM_WITHOUT_LOG)
#define IS_CAUGHT_UP(r) HAS_FRESH_SYNC(r)
#else
#define IS_CAUGHT_UP(r) (HAS_FRESH_SYNC(r) && HAS_LEADER_LOG(r))
#endif

#define IS_CANDIDATE(r) (role[r] == CHANGING_VIEW && LEADER(view[r]) == r && !HAS(barred_candidates, r))
#define MAY_READ_LOGS(r, members) \
  (HAS(members, r) && COUNT(members) >= MAJORITY && ((members) & ~log_senders[view[r]]) == 0)

proctype Replica(byte r) {
  byte choice;
end:
  do
  /* Release any key after the last one. */
  :: atomic {
    IS_NORMAL(r) && view[r] < LAST_VIEW && BIT(view[r] * KEYS + KEYS - 1) > log[r] ->
    select (choice : view[r] * KEYS .. view[r] * KEYS + KEYS - 1);
    d_step {
      if
      :: BIT(choice) > log[r] ->
        log[r] = log[r] | BIT(choice);
        if
        :: role[r] == LEADING ->
          leader_log[view[r]] = log[r];
          if
          :: choice == target -> result_log = log[r]; result_vector = VOTE_VECTOR(r)
          :: else
          fi
        :: else
        fi;
        send_vote_unless_pending(r)
      :: else
      fi;
      choice = 0
    }
  }
  /* Take the leader's log through any key. For the leader this is its own sync marker. */
  :: atomic {
    IS_NORMAL(r) && synced[r] != leader_log[view[r]] ->
    select (choice : view[r] * KEYS .. view[r] * KEYS + KEYS - 1);
    d_step {
      if
      :: HAS(leader_log[view[r]], choice) && BIT(choice) > synced[r] ->
        synced[r] = THROUGH(leader_log[view[r]], choice);
        log[r] = synced[r] | AFTER(log[r], choice);
        send_vote_unless_pending(r)
      :: else
      fi;
      choice = 0
    }
  }
  :: d_step { IS_NORMAL(r) && !is_committed && view[r] == TARGET_VIEW && HAS(log[r], target) -> send_vote(r) }
  /* Enter any later view at any time. */
  :: atomic {
    role[r] != REGISTERING && view[r] < LAST_VIEW ->
    select (choice : view[r] + 1 .. LAST_VIEW);
    d_step {
      view[r] = choice;
      role[r] = CHANGING_VIEW;
      barred_candidates = barred_candidates & ~BIT(r);
      if
      :: !HAS(started_views, choice) -> send_log(r)
      :: else -> clear_final_logs()
      fi;
      choice = 0
    }
  }
  :: d_step { role[r] == CHANGING_VIEW && own_reboots[r] != 0 && !HAS(started_views, view[r]) -> send_log(r) }
  /* The logs of a started view are cleared, but could arrive again and start it a second time. */
  :: d_step { IS_CANDIDATE(r) && HAS(started_views, view[r]) -> assert(false) }
  :: atomic {
    IS_CANDIDATE(r) && COUNT(log_senders[view[r]]) >= MAJORITY ->
    select (choice : BIT(MAJORITY) - 1 .. log_senders[view[r]]);
    if
    :: d_step { MAY_READ_LOGS(r, choice) -> start_view(r, choice, 0); choice = 0 }
    :: d_step { MAY_READ_LOGS(r, choice) -> start_view(r, choice, choice); choice = 0 }
    :: choice = 0
    fi
  }
  /* The last view gets no entries, so its followers matter only for ending a rollback. */
  :: d_step {
    role[r] == CHANGING_VIEW && HAS(started_views, view[r]) &&
    (view[r] < LAST_VIEW || (HAS(rolled_back, r) && rollback_count < ROLLBACKS)) ->
    install_log(r, start_log[view[r]]);
    role[r] = FOLLOWING
  }
  :: d_step { HAS(REBOOTING, r) && reboot_count - rollback_count < REBOOTS -> reboot_machine(r) }
  /* Take the snapshot for the next rollback. */
  :: d_step {
    HAS(ROLLING_BACK, r) && rollback_count < ROLLBACKS && snapshot_owner == REPLICAS ->
    snapshot_owner = r;
    snapshot_view = view[r];
    snapshot_normal_view = last_normal_view[r];
    snapshot_vector = vector[r];
    snapshot_log = log[r];
    snapshot_synced = synced[r]
  }
  /* Reboot from the snapshot. If there is none, its variables describe the newly formatted disk. */
  :: d_step {
    HAS(ROLLING_BACK, r) && rollback_count < ROLLBACKS && MAY_ROLL_BACK(r) &&
    (snapshot_owner == r || snapshot_owner == REPLICAS) ->
    view[r] = snapshot_view;
    last_normal_view[r] = snapshot_normal_view;
    vector[r] = snapshot_vector;
    log[r] = snapshot_log;
    synced[r] = snapshot_synced;
    snapshot_owner = REPLICAS;
    snapshot_view = 0; snapshot_normal_view = 0; snapshot_vector = 0; snapshot_log = 0; snapshot_synced = 0;
    rolled_back = rolled_back | BIT(r);
    rollback_count++;
    reboot_machine(r)
  }
  /* Learn a peer's incarnations. If it is registering, the reply may reach it. Any role answers. */
  :: atomic {
    reboot_count > 0 ->
    select (choice : 0 .. REPLICAS - 1);
    vector[r] = vector[r] | vector[choice];
    d_step {
      if
      :: role[r] == LEADING -> publish_vector(r)
      :: else
      fi
    }
    if
    :: d_step {
      role[choice] == REGISTERING && choice != r ->
      vector[choice] = vector[r];
      recorders[choice] = recorders[choice] | BIT(r);
      recorder_reboots[choice] = recorder_reboots[choice] | own_reboots[r];
      recorder_view[choice] = MAX(recorder_view[choice], view[r]);
      choice = 0
    }
    :: choice = 0
    fi
  }
  /* End the registration, without the replies of peers that have since taken a new incarnation. */
  :: d_step {
    role[r] == REGISTERING && COUNT(recorders[r]) >= RECORDER_QUORUM ->
    for (i : 0 .. REPLICAS - 1) {
      recorders[r] = recorders[r] & ~(IS_SUPERSEDED(i, recorder_reboots[r], vector[r]) << i)
    }
    if
    :: COUNT(recorders[r]) >= RECORDER_QUORUM ->
#ifndef BUG_VIEW_NOT_ADOPTED
      view[r] = MAX(view[r], recorder_view[r]);
#endif
#ifndef BUG_LEAD_ADOPTED_VIEW
      barred_candidates = barred_candidates | ((LEADER(view[r]) == r) << r);
#endif
      resume_role(r)
    :: else
    fi
  }
  :: d_step { role[r] == FOLLOWING && HAS(unconfirmed, r) && IS_CAUGHT_UP(r) -> confirm_disk(r) }
  /* cidrel confirm-disk. It ends a registration once f peers have recorded the new incarnation, and
   * adopts no view. The f+1 peers of any later registration then include one of them, so an
   * original of this disk, which has the earlier incarnation, cannot pass for it. */
  :: d_step {
    OPERATOR && HAS(unconfirmed, r) && MAY_OPERATOR_CONFIRM(r) &&
    (role[r] != REGISTERING || COUNT(recorders[r]) >= CONFIRMATION_QUORUM) ->
    merged = 0;
    for (i : 0 .. REPLICAS - 1) {
      merged = merged + (i != r && (HAS(rolled_back, i) || !IS_SUPERSEDED(r, vector[i], vector[r])))
    }
    assert(role[r] != REGISTERING || merged + MAJORITY > REPLICAS - 1);
    confirm_disk(r);
    resume_role(r)
  }
#ifdef BUG_RESTART_CONFIRMS
  :: d_step { HAS(unconfirmed, r) && role[r] != REGISTERING -> unconfirmed = unconfirmed & ~BIT(r) }
#endif
  od
}

init {
  byte r;
  atomic {
    select (target : 0 .. KEY_COUNT - 1);
    for (r : 0 .. REPLICAS - 1) {
      role[r] = (r == 0 -> LEADING : FOLLOWING);
      run Replica(r)
    }
  }
}
