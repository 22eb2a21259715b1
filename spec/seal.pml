/* The seal that ends a generation, and each member's entry into the next. See README.md. */

#define BIT(i) (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* A log is a set of keys. View v has the keys 3v to 3v + 2, and the middle one is a seal. */
#define KEY(view, number) BIT(3 * (view) + (number))
#define SEALS (KEY(0, 1) | KEY(1, 1))
#define IS_SEALED(log) (((log) & SEALS) != 0)
#define THROUGH(log, key) ((log) & (2 * (key) - 1))
#define THROUGH_SEAL(log) \
  (HAS(log, 1) -> THROUGH(log, KEY(0, 1)) : (HAS(log, 4) -> THROUGH(log, KEY(1, 1)) : (log)))
#define LAST_KEY(log) \
  ((log) >= 32 -> 32 : ((log) >= 16 -> 16 : ((log) >= 8 -> 8 : ((log) >= 4 -> 4 : \
  ((log) >= 2 -> 2 : (log))))))
#define IS_PREFIX(prefix, log) ((prefix) == 0 || THROUGH(log, LAST_KEY(prefix)) == (prefix))

/* The three old voters. Voter v leads view v. */
byte view[3], normal_view[3], synced[3], unsynced[3];
byte leader_log[3], started_views = 1;
/* By view and voter: what it has acknowledged and voted for. Both may arrive at any later time. */
byte acknowledged[9], voted[9];

/* The log with which the next generation begins, or 0. */
byte successor_log;
hidden byte i, v, held, candidate, other;

inline check_commits() {
  for (v : 0 .. 2) {
    for (i : 0 .. 5) {
      candidate = THROUGH(leader_log[v], BIT(i));
      if
      :: HAS(leader_log[v], i) && successor_log != 0 &&
         (IS_PREFIX(candidate, acknowledged[3 * v]) + IS_PREFIX(candidate, acknowledged[3 * v + 1]) +
          IS_PREFIX(candidate, acknowledged[3 * v + 2]) >= 2 ||
          (IS_PREFIX(candidate, voted[3 * v]) && IS_PREFIX(candidate, voted[3 * v + 1]) &&
           IS_PREFIX(candidate, voted[3 * v + 2]))) ->
        assert(IS_PREFIX(candidate, successor_log))
      :: else
      fi
    }
  }
  skip
}

/* A vote counts only while it matches the leader's log. */
inline record_vote(r) {
  held = synced[r] | unsynced[r];
  if
  :: IS_PREFIX(held, leader_log[view[r]]) -> voted[3 * view[r] + r] = held
  :: else
  fi
}

#ifdef BUG_APPEND_AFTER_SEAL
#define MAY_APPEND(log) true
#else
#define MAY_APPEND(log) !IS_SEALED(log)
#endif

#ifdef BUG_ENTER_BEFORE_COMMIT
#define SEAL_QUORUM 1
#else
#define SEAL_QUORUM 2
#endif

#ifdef SLOW_PATH_ONLY
#define HAS_FAST_PATH false
#else
#define HAS_FAST_PATH true
#endif

#define IS_NORMAL(r) (view[r] == normal_view[r])

inline release(r, number) {
  if
  :: r != view[r] -> unsynced[r] = unsynced[r] | KEY(view[r], number)
  :: r == view[r] && MAY_APPEND(leader_log[r]) -> leader_log[r] = leader_log[r] | KEY(r, number)
  :: else
  fi
}
#define CAN_RELEASE(r, number) (IS_NORMAL(r) && view[r] < LAST_VIEW && \
  (HAS_FAST_PATH || r == view[r]) && \
  (r == view[r] -> leader_log[r] : synced[r] | unsynced[r]) < KEY(view[r], number))

inline start_view(r, distance) {
  other = (r + distance) % 3;
  if
  :: normal_view[r] > normal_view[other] -> candidate = synced[r]
  :: normal_view[r] < normal_view[other] -> candidate = synced[other]
  :: else ->
    candidate = MAX(synced[r], synced[other]);
    held = unsynced[r] & unsynced[other];
    candidate = candidate | (candidate == 0 -> held : held & ~(2 * LAST_KEY(candidate) - 1))
  fi;
#ifndef BUG_REBUILD_PAST_SEAL
  candidate = THROUGH_SEAL(candidate);
#endif
  leader_log[r] = candidate;
  started_views = started_views | BIT(r)
}
#define CAN_START(r, distance) \
  (view[r] == r && !HAS(started_views, r) && view[(r + distance) % 3] == r)

#ifdef BUG_LEADER_REFUSES_SEAL
#define KNOWS_MAJORITY(r) true
#else
#define KNOWS_MAJORITY(r) (r != normal_view[r])
#endif

/* Voter r refuses the committed seal for good, which it may do only after a rollback. */
#define SEAL_KEY (successor_log & SEALS)
#define SEAL_VIEW (HAS(successor_log, 1) -> 0 : 1)
#define SKIPS_SEAL(log) (((log) & SEAL_KEY) == 0 && (log) > SEAL_KEY)
#define REFUSES_SEAL(r) (successor_log != 0 && \
  (normal_view[r] == SEAL_VIEW -> SKIPS_SEAL(synced[r]) : \
   normal_view[r] > SEAL_VIEW && KNOWS_MAJORITY(r) && SKIPS_SEAL(synced[r] | unsynced[r])))

proctype OldVoter(byte r) {
end:
  do
  :: d_step { CAN_RELEASE(r, 0) -> release(r, 0) }
  :: d_step { CAN_RELEASE(r, 1) && r == view[r] -> release(r, 1) }
  :: d_step { CAN_RELEASE(r, 2) -> release(r, 2) }
  :: d_step { HAS_FAST_PATH && IS_NORMAL(r) -> record_vote(r); check_commits() }
  /* Install the view or sync with its leader, durably. The leader's own flush is such a step. */
  :: d_step {
    HAS(started_views, view[r]) ->
    synced[r] = leader_log[view[r]];
    unsynced[r] = (!IS_NORMAL(r) -> 0 :
                   (synced[r] == 0 -> unsynced[r] : unsynced[r] & ~(2 * LAST_KEY(synced[r]) - 1)));
    normal_view[r] = view[r];
    acknowledged[3 * view[r] + r] = synced[r];
    check_commits()
  }
  :: d_step { REFUSES_SEAL(r) -> assert(false) }
  :: d_step { view[r] < LAST_VIEW -> view[r]++ }
  :: d_step { CAN_START(r, 1) -> start_view(r, 1) }
  :: d_step { CAN_START(r, 2) -> start_view(r, 2) }
  /* The leader of view r learns that its seal has committed. Stale voters go on regardless. */
  :: d_step {
    IS_SEALED(acknowledged[3 * r]) + IS_SEALED(acknowledged[3 * r + 1]) +
    IS_SEALED(acknowledged[3 * r + 2]) >= SEAL_QUORUM ->
    assert(successor_log == 0 || successor_log == THROUGH_SEAL(leader_log[r]));
    successor_log = THROUGH_SEAL(leader_log[r]);
#ifdef PROBE_LATER_VIEW_COMMITS_SEAL
    assert(r == 0 || !HAS(successor_log, 1));
#endif
    check_commits()
  }
  od
}

/* One new voter. Its disk may be lost, or return to a snapshot across a reboot, at any time. */
mtype = { LEARNER, INCOMPLETE, UNCONFIRMED, CONFIRMED }
typedef Disk {
  mtype state = LEARNER;
  bool holds_seal, holds_votes;
  bool has_used_record; /* Since the last reboot. */
  bool is_superseded; /* The seal names a later incarnation. */
  bool has_disk_id = true;
  bool has_boot_id = true
}
Disk disk, snapshot;
bool has_voted;

inline copy_disk(to, from) {
  to.state = from.state;
  to.holds_seal = from.holds_seal;
  to.holds_votes = from.holds_votes;
  to.is_superseded = from.is_superseded;
  to.has_disk_id = from.has_disk_id;
  to.has_boot_id = from.has_boot_id
}

inline reboot() {
  disk.has_used_record = false;
#ifndef BUG_BOOT_ID_KEPT
  disk.has_boot_id = false;
#endif
  disk.state = (disk.state == CONFIRMED -> UNCONFIRMED : disk.state)
}

#ifdef BUG_ENTER_WITHOUT_SEAL
#define MAY_ENTER true
#else
#define MAY_ENTER disk.holds_seal
#endif

proctype NewVoter() {
end:
  do
  :: d_step { disk.state == LEARNER -> disk.holds_seal = true }
  :: d_step { disk.state == LEARNER && !disk.has_disk_id -> disk.state = INCOMPLETE }
  :: d_step {
    disk.state == LEARNER && disk.has_disk_id && MAY_ENTER ->
    disk.state = (disk.has_boot_id -> CONFIRMED : UNCONFIRMED);
    disk.holds_votes = false
  }
  /* A recovery, or a registration and a sync, as in cidrel.pml and reboots.pml. */
  :: d_step {
    disk.state == INCOMPLETE || disk.state == UNCONFIRMED ->
    disk.state = CONFIRMED;
    disk.holds_seal = true;
    disk.holds_votes = has_voted
  }
  :: d_step {
    disk.state == CONFIRMED ->
    assert(disk.holds_seal && disk.holds_votes == has_voted);
    has_voted = true;
    disk.holds_votes = true;
    snapshot.holds_votes = false
  }
  :: d_step { copy_disk(snapshot, disk) }
  :: d_step { reboot() }
  :: d_step { copy_disk(disk, snapshot); reboot() }
  /* The disk is lost, and recovers from stale voters of the old generation. */
  :: d_step {
    disk.state = LEARNER;
    disk.holds_votes = false;
#ifndef BUG_DISK_ID_KEPT
    disk.has_disk_id = false;
    disk.has_boot_id = false
#endif
  }
  od
}

/* A voter of both generations that has issued no tokens, and takes those of the seal over. Its disk
   is in the old generation while `is_old` holds. */
bool is_seal_committed, is_rolled_back, is_old = true, is_snapshot_old = true;

#ifdef BUG_RECOVERY_ENDS_WITH_SEAL
#define MAY_RECOVER true
#else
#define MAY_RECOVER !is_seal_committed
#endif

#ifdef BUG_BOOT_ID_TAKEN_WITH_SEAL
#define MAY_TAKE_BOOT_ID (disk.state == CONFIRMED)
#else
#define MAY_TAKE_BOOT_ID (disk.state == CONFIRMED && !disk.holds_seal)
#endif

#ifdef BUG_ANY_DISK_TAKES_TOKENS
#define IS_NAMED true
#else
#define IS_NAMED !disk.is_superseded
#endif

#ifdef BUG_RECORD_GIVES_BOOT_ID
#define IS_CONFIRMED_BY_LEADER true
#else
#define IS_CONFIRMED_BY_LEADER !disk.has_used_record
#endif

proctype AbsentVoter() {
  d_step {
    disk.state = CONFIRMED;
    disk.has_disk_id = false;
    disk.has_boot_id = false;
    copy_disk(snapshot, disk)
  }
end:
  do
  :: d_step { is_seal_committed = true }
  :: d_step { is_old -> disk.holds_seal = true }
  /* After the commit, every leader of the old generation that has a majority holds the seal. */
  :: d_step {
    is_old && (disk.state == UNCONFIRMED || (disk.state == INCOMPLETE && MAY_RECOVER)) ->
    disk.state = CONFIRMED;
    disk.holds_seal = disk.holds_seal || is_seal_committed
  }
  /* A shutdown record confirms the disk, without any leader. */
  :: d_step {
    is_old && disk.state == UNCONFIRMED -> disk.state = CONFIRMED; disk.has_used_record = true
  }
  /* A machine returns that was replaced before the seal. It has not rebooted. */
  :: d_step {
    is_seal_committed ->
    is_old = true;
    is_rolled_back = false;
    disk.state = CONFIRMED;
    disk.is_superseded = true;
    disk.holds_seal = false;
    disk.holds_votes = false;
    disk.has_disk_id = false;
    disk.has_boot_id = false
  }
  :: d_step {
    is_old && is_seal_committed && disk.state != INCOMPLETE && IS_NAMED ->
    disk.has_disk_id = true;
    disk.has_boot_id = disk.has_boot_id || (MAY_TAKE_BOOT_ID && IS_CONFIRMED_BY_LEADER)
  }
  :: d_step {
    is_old && is_seal_committed ->
    is_old = false;
    disk.holds_votes = false;
    disk.state = (!disk.has_disk_id -> INCOMPLETE : (disk.has_boot_id -> CONFIRMED : UNCONFIRMED));
    /* An unconfirmed log counts in a view change, which tolerates only rollbacks. */
    assert(disk.state == INCOMPLETE || !has_voted || is_rolled_back);
#ifdef PROBE_ENTERS_CONFIRMED
    assert(disk.state != CONFIRMED)
#endif
  }
  :: d_step {
    !is_old && disk.state != CONFIRMED -> disk.state = CONFIRMED; disk.holds_votes = has_voted
  }
  :: d_step {
    !is_old && disk.state == CONFIRMED ->
    assert(disk.holds_votes == has_voted);
    has_voted = true;
    disk.holds_votes = true;
    snapshot.holds_votes = false
  }
  :: d_step { copy_disk(snapshot, disk); is_snapshot_old = is_old }
  :: d_step { reboot() }
  :: d_step { copy_disk(disk, snapshot); is_old = is_snapshot_old; is_rolled_back = true; reboot() }
  :: d_step {
    is_old = true;
    is_rolled_back = false;
    disk.state = INCOMPLETE;
    disk.holds_seal = false;
    disk.holds_votes = false;
    disk.has_disk_id = false;
    disk.has_boot_id = false
  }
  od
}

init {
  atomic {
#if defined(ENTRY)
    run NewVoter()
#elif defined(ABSENCE)
    run AbsentVoter()
#else
    run OldVoter(0);
    run OldVoter(1);
    run OldVoter(2)
#endif
  }
}
