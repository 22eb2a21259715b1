/* The clean-shutdown record of one replica, and the tokens that its peers keep for it. The numbers of
 * stops, crashes, reboots, rollbacks and wipes are unbounded. See README.md. */

#define F (REPLICAS / 2)
#define PEERS (REPLICAS - 1)
#define BIT(i) (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define COUNT(s) (HAS(s, 0) + HAS(s, 1) + HAS(s, 2) + HAS(s, 3) + HAS(s, 4) + HAS(s, 5))

#ifdef BUG_NAME_FEWER_PEERS
#define NAMED_PEER_COUNT (F - 1)
#else
#define NAMED_PEER_COUNT F
#endif

mtype = { CONFIRMED, REGISTERED, UNREGISTERED, INCOMPLETE }

/* Index 0 is the replica's disk, and the others are snapshots of it. Sets of peers are bit masks. A
 * random token never recurs, so a record only needs the set of peers whose token still matches. */
byte named_peers[SNAPSHOTS + 1], matching_peers[SNAPSHOTS + 1];
bool is_stale[SNAPSHOTS + 1]; /* It lacks a vote, a sent log or a recorded incarnation. */

mtype disk_state = CONFIRMED;
bool is_rolled_back; /* The replica has not been confirmed since a rollback. */
bool is_in_second_phase;
byte token_senders, recorders; /* The replies to this process's nonces. */
byte informed_peers;           /* They know the incarnation that the replica takes next. */
byte earlier_revokers;         /* They have answered a revocation of an earlier process. */
hidden byte i;

inline replace_token(peer) {
  for (i : 0 .. SNAPSHOTS) { matching_peers[i] = matching_peers[i] & ~BIT(peer) }
  skip
}

inline mark_snapshots_stale() {
  for (i : 1 .. SNAPSHOTS) { is_stale[i] = true }
  skip
}

inline drop_record() {
  named_peers[0] = 0;
  matching_peers[0] = 0;
  token_senders = 0
}

inline copy_disk(source, destination) {
  named_peers[destination] = named_peers[source];
  matching_peers[destination] = matching_peers[source];
  is_stale[destination] = is_stale[source]
}

inline clear_replies() {
  token_senders = 0;
  recorders = 0;
  is_in_second_phase = false
}

/* The promise, which reboots.pml assumes of the operator: a confirmed disk has forgotten nothing. */
inline confirm_disk() {
  assert(!is_stale[0]);
  disk_state = CONFIRMED;
  is_rolled_back = false;
  clear_replies()
}

#define HAS_RECORD (named_peers[0] != 0)
#define IS_REGISTERING (disk_state == UNREGISTERED || disk_state == INCOMPLETE)

#if defined(BUG_RECORD_WHILE_UNCONFIRMED)
#define MAY_WRITE_RECORD (!IS_REGISTERING && !HAS_RECORD)
#elif defined(BUG_STOP_OVERWRITES_RECORD)
#define MAY_WRITE_RECORD (disk_state == CONFIRMED)
#else
#define MAY_WRITE_RECORD (disk_state == CONFIRMED && !HAS_RECORD)
#endif

#ifdef BUG_CHECK_FEWER_PEERS
#define HAS_ALL_TOKENS (COUNT(token_senders) >= F - 1)
#else
#define HAS_ALL_TOKENS (token_senders == named_peers[0])
#endif

#if defined(BUG_REGISTRATION_KEEPS_TOKEN)
#define REPLACES_TOKEN(peer) (disk_state == INCOMPLETE)
#elif defined(BUG_RECOVERY_KEEPS_TOKEN)
#define REPLACES_TOKEN(peer) (disk_state == UNREGISTERED)
#elif defined(BUG_KNOWN_INCARNATION_KEEPS_TOKEN)
#define REPLACES_TOKEN(peer) (!HAS(informed_peers, peer))
#else
#define REPLACES_TOKEN(peer) true
#endif

active [PEERS] proctype Peer() {
end:
  do
  /* Reboot, or handle a stray request. */
  :: d_step { replace_token(_pid) }
#ifdef BUG_TOKEN_RECURS
  :: d_step {
    for (i : 0 .. SNAPSHOTS) { matching_peers[i] = matching_peers[i] | (named_peers[i] & BIT(_pid)) }
    skip
  }
#endif
  /* Report the token. One that differs has been replaced, which ends the record. */
  :: d_step {
    disk_state == UNREGISTERED && HAS(named_peers[0], _pid) ->
    if
    :: HAS(matching_peers[0], _pid) -> token_senders = token_senders | BIT(_pid)
    :: else -> drop_record()
    fi
  }
#ifdef BUG_CHECK_WITHOUT_NONCE
  :: d_step { disk_state == UNREGISTERED && HAS(named_peers[0], _pid) -> token_senders = token_senders | BIT(_pid) }
#endif
  /* Replace the token on request. */
  :: d_step {
#ifdef BUG_REVOKE_AT_UNNAMED_PEER
    HAS_RECORD ->
#else
    HAS(named_peers[0], _pid) ->
#endif
#ifdef BUG_REVOKE_WITHOUT_NONCE
    earlier_revokers = earlier_revokers | BIT(_pid);
#endif
    if
    :: HAS(matching_peers[0], _pid) -> replace_token(_pid)
    :: else
    fi;
    drop_record()
  }
  :: d_step { HAS(named_peers[0] & earlier_revokers, _pid) -> drop_record() }
  /* Answer the second phase of a registration or a recovery. */
  :: d_step {
    is_in_second_phase ->
    if
    :: REPLACES_TOKEN(_pid) -> replace_token(_pid)
    :: else
    fi;
    informed_peers = informed_peers | BIT(_pid);
    recorders = recorders | BIT(_pid)
  }
  od
}

active proctype Replica() {
  byte choice;
end:
  do
  /* Vote, or send a log. */
#ifdef BUG_VOTE_BEFORE_REVOKE
  :: d_step { !IS_REGISTERING -> mark_snapshots_stale() }
#else
  :: d_step { !IS_REGISTERING && !HAS_RECORD -> mark_snapshots_stale() }
#endif
  /* Record the incarnation of a rolled-back peer. None exists while this disk is rolled back. */
#ifdef BUG_RECORD_INCARNATION_BEFORE_REVOKE
  :: d_step { disk_state != INCOMPLETE && !is_rolled_back -> mark_snapshots_stale() }
#else
  :: d_step { disk_state != INCOMPLETE && !is_rolled_back && !HAS_RECORD -> mark_snapshots_stale() }
#endif
  /* Stop cleanly beside any f peers, and start again. */
  :: atomic {
    MAY_WRITE_RECORD ->
    select (choice : 1 .. BIT(PEERS) - 1);
    d_step {
      if
      :: COUNT(choice) == NAMED_PEER_COUNT -> named_peers[0] = choice; matching_peers[0] = choice
      :: else
      fi;
      choice = 0
    }
  }
  /* Restart the process. */
  :: d_step {
#ifdef BUG_RESTART_DROPS_RECORD
    drop_record();
#endif
    clear_replies()
  }
  /* Reboot. */
  :: d_step { disk_state != INCOMPLETE -> disk_state = UNREGISTERED; clear_replies() }
  /* Take a snapshot, or reboot from one. */
  :: atomic {
    select (choice : 1 .. SNAPSHOTS);
    if
    :: d_step { disk_state != INCOMPLETE -> copy_disk(0, choice); choice = 0 }
    :: d_step { copy_disk(choice, 0); is_rolled_back = true; disk_state = UNREGISTERED; clear_replies(); choice = 0 }
    fi
  }
  /* Lose the disk. */
  :: d_step { disk_state = INCOMPLETE; is_stale[0] = true; is_rolled_back = false; drop_record(); clear_replies() }
  :: d_step {
    disk_state == UNREGISTERED && HAS_RECORD && HAS_ALL_TOKENS ->
#ifdef PROBE_CONFIRMED_BY_TOKENS
    assert(false);
#endif
#ifdef BUG_CHECK_SKIPS_REVOKE
    drop_record();
#endif
    confirm_disk()
  }
  /* cidrel confirm-disk, on a disk that was not rolled back. */
  :: d_step {
    (disk_state == UNREGISTERED || disk_state == REGISTERED) && !is_rolled_back ->
#ifdef BUG_OPERATOR_SKIPS_REVOKE
    drop_record();
#endif
    confirm_disk()
  }
  /* End the first phase. It repeats an aborted incarnation if f+1 peers do not know that one. */
  :: atomic {
    IS_REGISTERING && !is_in_second_phase && !HAS_RECORD ->
    is_in_second_phase = true;
    if
    :: informed_peers = 0
    :: COUNT(informed_peers) < F
    fi
  }
  /* End the second phase. A recovery also copies the leader's log. */
  :: d_step {
    COUNT(recorders) > F ->
    informed_peers = 0;
    if
    :: disk_state == INCOMPLETE -> is_stale[0] = false; confirm_disk()
    :: else -> disk_state = REGISTERED; clear_replies()
    fi
  }
  /* Lead, or catch up with the leader. */
  :: d_step { disk_state == REGISTERED && !HAS_RECORD -> is_stale[0] = false; confirm_disk() }
  od
}
