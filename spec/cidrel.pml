/* Commit, view change and recovery of Cidrel's replication protocol. See README.md. */

#define F (REPLICAS / 2)
#define MAJORITY (F + 1)
#define REBUILD_THRESHOLD ((F + 1) / 2 + 1)
#ifdef BUG_SMALL_FAST_QUORUM
#define FAST_QUORUM MAJORITY
#else
#define FAST_QUORUM (F + REBUILD_THRESHOLD)
#endif
#define LEADER(v) ((v) % REPLICAS)

/* A key is a small integer, and each view but the last has KEYS of them. Logs are sorted by key, so
 * a log is a set of keys, stored as a bit mask, and that mask also stands for its hash. Sets of
 * replicas are bit masks too. A replica is wiped at most once, so an incarnation vector is the set
 * of replicas known to have a new incarnation. */
#define KEY_COUNT (KEYS * LAST_VIEW)
#define BIT(i) (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define THROUGH(set, key) ((set) & (BIT((key) + 1) - 1))
#define AFTER(set, key) ((set) & ~(BIT((key) + 1) - 1))
#define COUNT(s) (HAS(s, 0) + HAS(s, 1) + HAS(s, 2) + HAS(s, 3) + HAS(s, 4))
#define AT(v, r) ((v) * REPLICAS + (r))
#define NONE 255

/* Views after the first may have a designated quorum in the code. Here each view's is a parameter, a
 * set of replicas or 0 for the super-quorum, and all replicas start with view 0 installed. */
#ifndef DESIGNATED_0
#define DESIGNATED_0 0
#endif
#ifndef DESIGNATED_1
#define DESIGNATED_1 0
#endif
#define DESIGNATED(v) ((v) == 0 -> DESIGNATED_0 : DESIGNATED_1)
#ifdef BUG_BOTH_FAST_QUORUMS
#define ACCEPTS_SUPER_QUORUM(v) 1
#else
#define ACCEPTS_SUPER_QUORUM(v) (DESIGNATED(v) == 0)
#endif
#define IS_FAST_QUORUM(set, v) \
  ((DESIGNATED(v) != 0 && ((set) & DESIGNATED(v)) == DESIGNATED(v)) || \
   (ACCEPTS_SUPER_QUORUM(v) && COUNT(set) >= FAST_QUORUM))

mtype = { FOLLOWING, LEADING, CHANGING_VIEW, RECOVERING }

/* Replicas. Releases and syncs change `log` and `synced`, and reach the disk with a later flush. */
mtype role[REPLICAS];
byte view[REPLICAS], last_normal_view[REPLICAS], vector[REPLICAS];
byte log[REPLICAS], synced[REPLICAS], disk_log[REPLICAS], disk_synced[REPLICAS];

#ifdef GAPS
/* A replica may acknowledge `gap_log`, the log of `gap_view`, although it stores only the entries
 * after the committed prefix `gap_anchor`. Its own log stays as it is until the gap is filled. */
byte gap_view[REPLICAS], gap_anchor[REPLICAS], gap_log[REPLICAS];
#define GAP_ACKNOWLEDGES(r, v, key) (gap_view[r] == (v) && HAS(gap_log[r] & ~gap_anchor[r], key))
#define CLEAR_GAP(r) gap_view[r] = 0; gap_anchor[r] = 0; gap_log[r] = 0
#else
#define GAP_ACKNOWLEDGES(r, v, key) 0
#define CLEAR_GAP(r) skip
#endif
#if defined(GAPS) && !defined(BUG_LOG_SENT_WITH_GAP)
#define WITHHOLDS_LOG(r) (gap_log[r] != 0)
#else
#define WITHHOLDS_LOG(r) 0
#endif

/* Messages stay here forever, so each can arrive at any later time, repeatedly, or never. */
byte started_views;
byte start_log[LAST_VIEW + 1], leader_log[LAST_VIEW + 1];
byte log_senders[LAST_VIEW + 1];
byte sent_normal_view[AT(LAST_VIEW + 1, 0)], sent_log[AT(LAST_VIEW + 1, 0)];
byte sent_synced[AT(LAST_VIEW + 1, 0)], sent_vector[AT(LAST_VIEW + 1, 0)];
byte reply_senders[REPLICAS];
byte reply_view[AT(REPLICAS, 0)], reply_log[AT(REPLICAS, 0)], reply_vector[AT(REPLICAS, 0)];
byte commit_prefix, commit_view; /* The leaders' commit point, and the view that reached it. */

/* The proxy follows one arbitrary key, which covers every key without storing all votes. */
byte target;
byte result_log, result_vector;
byte vote_log[REPLICAS], vote_vector[REPLICAS], acknowledgers;
#define TARGET_VIEW (target / KEYS)

byte crash_count, wiped;
hidden byte i, k, count, best, chosen, merged, witnesses, threshold;

/* The promise: every later view starts with the log that a committed result was computed on. */
inline check_commit() {
  chosen = 0;
  for (i : 0 .. REPLICAS - 1) {
    if
    :: vote_log[i] == result_log && vote_vector[i] == result_vector -> chosen = chosen | BIT(i)
    :: else
    fi
  }
  if
  :: result_log != 0 &&
     (IS_FAST_QUORUM(chosen | acknowledgers, TARGET_VIEW) || COUNT(acknowledgers) >= MAJORITY) ->
#ifdef PROBE_COMMIT_THEN_VIEW_CHANGE
    assert(AFTER(started_views, TARGET_VIEW) == 0 || COUNT(wiped) < WIPES);
#endif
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

inline vote(r) {
  if
  :: view[r] == TARGET_VIEW && HAS(log[r], target) ->
    /* A vote that matches the result is never replaced at the proxy. */
    if
    :: result_log == 0 || vote_log[r] != result_log || vote_vector[r] != result_vector ->
      vote_log[r] = THROUGH(log[r], target);
      vote_vector[r] = VOTE_VECTOR(r)
    :: else
    fi;
    acknowledgers = acknowledgers | (HAS(synced[r], target) << r)
  :: else
  fi;
  check_commit()
}

inline flush(r) {
  disk_log[r] = log[r];
  disk_synced[r] = synced[r]
}

/* Without crashes, a delayed flush adds no behavior, and neither does a delayed first vote. */
inline flush_unless_crashes_remain(r) {
  if
  :: crash_count == CRASHES ->
    flush(r);
    if
    :: vote_log[r] == 0 || result_log != 0 -> vote(r)
    :: else
    fi
  :: else
  fi
}

inline install(r, entries) {
  log[r] = entries;
  synced[r] = entries;
  last_normal_view[r] = view[r];
  flush(r)
}

inline install_empty_log(r) {
  log[r] = 0;
  synced[r] = 0;
  last_normal_view[r] = 0;
  flush(r)
}

/* The sync rule: take the leader's log through `key`, and keep own entries after it. */
inline sync_through(r, source, key) {
  synced[r] = THROUGH(source, key);
  log[r] = synced[r] | AFTER(log[r], key)
}

inline release(r, key) {
  log[r] = log[r] | BIT(key);
  if
  :: role[r] == LEADING ->
    leader_log[view[r]] = log[r];
    if
    :: key == target -> result_log = log[r]; result_vector = VOTE_VECTOR(r)
    :: else
    fi
  :: else
  fi;
  flush_unless_crashes_remain(r);
  check_commit()
}

inline send_log(r) {
  flush(r);
  log_senders[view[r]] = log_senders[view[r]] | BIT(r);
  sent_normal_view[AT(view[r], r)] = last_normal_view[r];
  sent_log[AT(view[r], r)] = log[r];
  sent_synced[AT(view[r], r)] = synced[r];
  sent_vector[AT(view[r], r)] = vector[r]
}

inline start_view(r, members) {
  merged = vector[r];
  for (i : 0 .. REPLICAS - 1) { merged = merged | (HAS(members, i) * sent_vector[AT(view[r], i)]) }
  chosen = members;
#ifndef BUG_VIEW_CHANGE_WITHOUT_VECTOR
  for (i : 0 .. REPLICAS - 1) {
    chosen = chosen & ~((HAS(merged, i) && !HAS(sent_vector[AT(view[r], i)], i)) << i)
  }
#endif
  if
  :: chosen == members ->
    best = r;
    for (i : 0 .. REPLICAS - 1) {
      if
      :: HAS(members, i) &&
         sent_normal_view[AT(view[r], i)] * 256 + sent_synced[AT(view[r], i)] >
         sent_normal_view[AT(view[r], best)] * 256 + sent_synced[AT(view[r], best)] -> best = i
      :: else
      fi
    }
    witnesses = members;
    threshold = REBUILD_THRESHOLD + COUNT(members) - MAJORITY;
#ifndef BUG_THRESHOLD_REBUILD
    if
    :: DESIGNATED(sent_normal_view[AT(view[r], best)]) != 0 ->
      witnesses = members & DESIGNATED(sent_normal_view[AT(view[r], best)]);
      threshold = COUNT(witnesses)
    :: else
    fi;
#endif
    chosen = sent_synced[AT(view[r], best)];
    for (k : 0 .. KEY_COUNT - 1) {
      count = 0;
      for (i : 0 .. REPLICAS - 1) {
        count = count + (HAS(witnesses, i) && HAS(sent_log[AT(view[r], i)], k) &&
                         sent_normal_view[AT(view[r], i)] == sent_normal_view[AT(view[r], best)])
      }
      chosen = chosen | ((BIT(k) > sent_synced[AT(view[r], best)] && count >= threshold) << k)
    }
    assert(!HAS(started_views, view[r]));
    /* A stale view may lack what a later view has committed; it can no longer commit itself. */
    assert(view[r] < commit_view || (chosen & commit_prefix) == commit_prefix);
    vector[r] = merged;
    install(r, chosen);
    role[r] = LEADING;
    started_views = started_views | BIT(view[r]);
    start_log[view[r]] = chosen;
    leader_log[view[r]] = chosen;
    /* Nobody reads this view's logs again. Clearing them merges equivalent states. */
    log_senders[view[r]] = 0;
    for (i : AT(view[r], 0) .. AT(view[r], REPLICAS - 1)) {
      sent_normal_view[i] = 0; sent_log[i] = 0; sent_synced[i] = 0; sent_vector[i] = 0
    }
    check_commit()
  :: else
  fi;
  skip
}

inline finish_recovery(r) {
  merged = vector[r];
  for (i : 0 .. REPLICAS - 1) { merged = merged | reply_vector[AT(r, i)] }
  count = 0;
  best = 0;
  chosen = 0;
  for (i : 0 .. REPLICAS - 1) {
    if
    :: HAS(reply_senders[r], i) && HAS(merged, i) == HAS(reply_vector[AT(r, i)], i) ->
      count++;
      chosen = chosen | BIT(i);
      best = (reply_view[AT(r, i)] > best -> reply_view[AT(r, i)] : best)
    :: else
    fi
  }
  if
  :: count >= MAJORITY && HAS(chosen, LEADER(best)) && reply_view[AT(r, LEADER(best))] == best &&
     reply_log[AT(r, LEADER(best))] != NONE ->
    view[r] = best;
    vector[r] = merged;
    install(r, reply_log[AT(r, LEADER(best))]);
    role[r] = FOLLOWING;
    reply_senders[r] = 0;
    for (i : AT(r, 0) .. AT(r, REPLICAS - 1)) { reply_view[i] = 0; reply_log[i] = 0; reply_vector[i] = 0 }
  :: else
  fi;
  skip
}

#define IS_NORMAL(r) (role[r] == FOLLOWING || role[r] == LEADING)

proctype Replica(byte r) {
  byte choice;
end:
  do
  /* Release any key after the last one. This covers all clocks, delays and restamps. */
  :: atomic {
    IS_NORMAL(r) && view[r] < LAST_VIEW ->
    select (choice : view[r] * KEYS .. view[r] * KEYS + KEYS - 1);
    d_step {
      if
      :: BIT(choice) > log[r] -> release(r, choice)
#ifdef BUG_INSERT_LATE_BATCH
      :: role[r] == FOLLOWING && BIT(choice) > synced[r] -> release(r, choice)
#endif
      :: else
      fi;
      choice = 0
    }
  }
  /* Sync. For the leader this is its own sync marker. */
  :: atomic {
    IS_NORMAL(r) && synced[r] != leader_log[view[r]] ->
    select (choice : 0 .. KEY_COUNT - 1);
    d_step {
      if
      :: HAS(leader_log[view[r]], choice) && BIT(choice) > synced[r] ->
        sync_through(r, leader_log[view[r]], choice);
        flush_unless_crashes_remain(r)
      :: else
      fi;
      choice = 0
    }
  }
  :: d_step {
    IS_NORMAL(r) ->
#ifndef BUG_VOTE_BEFORE_FLUSH
    flush(r);
#endif
    vote(r)
  }
  /* The leader advances its commit point. */
  :: d_step {
    ADOPTION && role[r] == LEADING ->
    for (k : 0 .. KEY_COUNT - 1) {
      count = 0;
      for (i : 0 .. REPLICAS - 1) {
        count = count + (GAP_ACKNOWLEDGES(i, view[r], k) ||
                         role[i] != RECOVERING && last_normal_view[i] == view[r] &&
                         (disk_synced[i] & start_log[view[r]]) == start_log[view[r]] &&
                         HAS(disk_synced[i] & log[r], k))
      }
      if
      :: count >= MAJORITY && BIT(k) > commit_prefix ->
        assert((log[r] & commit_prefix) == commit_prefix);
        commit_prefix = THROUGH(log[r], k);
        commit_view = view[r]
      :: else
      fi
    }
    skip
  }
  /* Any replica may enter any later view at any time, which covers every failure detector. */
  :: atomic {
    role[r] != RECOVERING && view[r] < LAST_VIEW ->
    select (choice : view[r] + 1 .. LAST_VIEW);
    d_step {
      view[r] = choice;
      role[r] = CHANGING_VIEW;
      if
      :: HAS(started_views, choice) || WITHHOLDS_LOG(r) -> flush(r)
      :: else -> send_log(r)
      fi;
      /* Nothing reads this log again. Clearing it merges equivalent states. */
      if
      :: choice == LAST_VIEW && crash_count == CRASHES && !ADOPTION -> install_empty_log(r)
      :: else
      fi;
      choice = 0
    }
  }
  :: atomic {
    role[r] == CHANGING_VIEW && LEADER(view[r]) == r && COUNT(log_senders[view[r]]) >= MAJORITY ->
    select (choice : 1 .. BIT(REPLICAS) - 1);
    d_step {
      if
      :: HAS(choice, r) && COUNT(choice) >= MAJORITY && (choice & log_senders[view[r]]) == choice ->
        start_view(r, choice)
      :: else
      fi;
      choice = 0
    }
  }
  /* Before it installs a view, a replica moves committed entries into its old log. */
  :: atomic {
    role[r] == CHANGING_VIEW && view[r] >= commit_view && commit_prefix != 0 ->
    select (choice : 0 .. KEY_COUNT - 1);
    d_step {
      if
      :: HAS(commit_prefix, choice) && THROUGH(synced[r], choice) != THROUGH(commit_prefix, choice) ->
        if
        :: (synced[r] & ~commit_prefix) != 0 -> log[r] = 0
        :: else
        fi;
        sync_through(r, commit_prefix, choice);
        flush(r)
      :: else
      fi;
      choice = 0
    }
  }
  :: d_step {
    role[r] == CHANGING_VIEW && HAS(started_views, view[r]) && LEADER(view[r]) != r &&
    (view[r] < LAST_VIEW || WIPES > 0) ->
    install(r, start_log[view[r]]);
    role[r] = FOLLOWING
  }
#ifdef GAPS
  /* Store and acknowledge the leader's entries after a committed prefix. */
  :: atomic {
    role[r] != RECOVERING && LEADER(view[r]) != r && HAS(started_views, view[r]) &&
    view[r] < LAST_VIEW && (gap_log[r] == 0 || gap_view[r] == view[r]) ->
    select (choice : 0 .. KEY_COUNT - 1);
    d_step {
      chosen = THROUGH(leader_log[view[r]], choice);
#ifndef BUG_GAP_ANCHOR_MOVES
      if
      :: gap_log[r] != 0 -> merged = gap_anchor[r]
      :: else -> merged = commit_prefix
      fi;
#else
      merged = commit_prefix;
#endif
      if
      :: chosen > gap_log[r] && chosen > merged && (chosen & merged) == merged &&
         chosen >= start_log[view[r]] &&
         (synced[r] & merged) != merged ->
        gap_view[r] = view[r];
        gap_anchor[r] = merged;
        gap_log[r] = chosen;
#ifdef BUG_GAP_DROPS_OWN_LOG
        log[r] = 0;
        synced[r] = 0;
#endif
        flush(r);
        acknowledgers = acknowledgers | (GAP_ACKNOWLEDGES(r, TARGET_VIEW, target) << r);
        check_commit()
      :: else
      fi;
      choice = 0
    }
  }
  /* The gap is filled. Join the entries, as an installation and a sync would have. */
  :: d_step {
    gap_log[r] != 0 && (synced[r] & gap_anchor[r]) == gap_anchor[r] ->
#ifdef PROBE_GAP_JOINED_IN_LATER_VIEW
    assert(view[r] == gap_view[r] || last_normal_view[r] >= gap_view[r]);
#endif
    if
    :: last_normal_view[r] < gap_view[r] ->
      log[r] = gap_log[r];
      synced[r] = gap_log[r];
#ifndef BUG_GAP_JOIN_KEEPS_VIEW
#ifndef BUG_GAP_JOIN_THEN_INSTALL
      role[r] = (view[r] == gap_view[r] -> FOLLOWING : role[r]);
#endif
      last_normal_view[r] = gap_view[r]
#endif
    :: last_normal_view[r] == gap_view[r] && (synced[r] & ~gap_log[r]) == 0 ->
      for (k : 0 .. KEY_COUNT - 1) {
        if
        :: HAS(gap_log[r], k) && BIT(k) > synced[r] -> sync_through(r, gap_log[r], k)
        :: else
        fi
      }
    :: else
    fi;
    CLEAR_GAP(r);
    if
    :: role[r] == CHANGING_VIEW && !HAS(started_views, view[r]) -> send_log(r)
    :: else -> flush(r)
    fi
  }
  /* Every majority stores each committed entry, so it can fill every gap. */
  :: d_step {
    r == 0 ->
    for (k : 0 .. KEY_COUNT - 1) {
      count = 0;
      for (i : 0 .. REPLICAS - 1) {
        count = count + (role[i] != RECOVERING &&
                         !HAS(disk_log[i] | (gap_log[i] & ~gap_anchor[i]), k))
      }
      assert(!HAS(commit_prefix, k) || count < MAJORITY)
    }
    skip
  }
#endif
  /* Crash, and restart with a complete disk. */
  :: d_step {
    crash_count < CRASHES && role[r] != RECOVERING ->
    crash_count++;
    synced[r] = disk_synced[r];
    log[r] = disk_log[r];
#ifdef BUG_VIEW_NOT_DURABLE
    view[r] = last_normal_view[r];
#endif
#ifdef BUG_RESTART_TRUNCATES_LOG
    log[r] = synced[r];
    flush(r);
#endif
    role[r] = (view[r] == last_normal_view[r] -> FOLLOWING : CHANGING_VIEW)
  }
  /* Lose the disk, and take a new incarnation. */
  :: d_step {
    COUNT(wiped) < WIPES && !HAS(wiped, r) ->
    wiped = wiped | BIT(r);
    role[r] = RECOVERING;
    view[r] = 0;
    vector[r] = BIT(r);
    CLEAR_GAP(r);
    install_empty_log(r)
  }
  /* Record a recovering replica's incarnation, and answer it. */
  :: atomic {
    IS_NORMAL(r) && wiped != 0 ->
    select (choice : 0 .. REPLICAS - 1);
    d_step {
      if
      :: role[choice] == RECOVERING ->
        vector[r] = vector[r] | BIT(choice);
        reply_senders[choice] = reply_senders[choice] | BIT(r);
        reply_view[AT(choice, r)] = view[r];
        reply_log[AT(choice, r)] = (role[r] == LEADING -> log[r] : NONE);
        reply_vector[AT(choice, r)] = vector[r]
      :: else -> vector[r] = vector[r] | vector[choice] /* A heartbeat. */
      fi;
      choice = 0
    }
  }
  :: d_step { role[r] == RECOVERING && COUNT(reply_senders[r]) >= MAJORITY -> finish_recovery(r) }
  od
}

init {
  byte r;
  atomic {
    select (target : 0 .. KEY_COUNT - 1);
    started_views = 1;
    for (r : 0 .. REPLICAS - 1) {
      role[r] = (r == 0 -> LEADING : FOLLOWING);
      run Replica(r)
    }
  }
}
