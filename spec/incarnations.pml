/* How a replica chooses its incarnation, with any number of aborted attempts. The faults are lost
 * disks, or with ROLLBACKS reboots that may roll a disk back. See README.md. */

#ifndef ROLLBACKS
#define ROLLBACKS 0
#endif

#define MAJORITY (REPLICAS / 2 + 1)
#define BIT(i) (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define COUNT(s) (HAS(s, 0) + HAS(s, 1) + HAS(s, 2) + HAS(s, 3) + HAS(s, 4))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* Only replicas 0 and 1 lose their disks, so a vector has two elements. */
#define SUBJECTS 2
#define AT(r, subject) ((r) * SUBJECTS + (subject))
#define OWN(r) vector[AT(r, r)]
#define OTHER(r) (1 - (r))
#define FAULT_LIMIT(r) ((r) == 0 -> FAULTS_0 : FAULTS_1)

mtype = { NORMAL, RECORDING_PREVIOUS, RECORDING_NEW }

mtype phase[REPLICAS] = NORMAL;
byte vector[AT(REPLICAS, 0)];
byte reply_senders[SUBJECTS];     /* The replies to the current nonce. */
byte reply_incarnation[SUBJECTS]; /* Of the other subject, when it replied. */

byte highest_taken[SUBJECTS], highest_completed[SUBJECTS], fault_count[SUBJECTS];
byte rolled_back; /* The subjects that have not registered since a rollback. */
hidden byte i;

inline start_phase(r, next) {
  phase[r] = next;
  reply_senders[r] = 0;
  reply_incarnation[r] = 0
}

/* A recovering replica adopts a higher incarnation of its own, and starts again. */
inline learn(r, owner, incarnation) {
  if
  :: incarnation > vector[AT(r, owner)] ->
    vector[AT(r, owner)] = incarnation;
    if
    :: r == owner -> start_phase(r, RECORDING_PREVIOUS)
    :: else
    fi
  :: else
  fi
}

#define VALID_SENDERS(r) \
  (reply_senders[r] & ~((vector[AT(r, OTHER(r))] > reply_incarnation[r]) << OTHER(r)))

#ifdef BUG_CONFIRMED_INCARNATION_NOT_RECORDED
#define CONFIRMED_QUORUM 0
#else
#define CONFIRMED_QUORUM (MAJORITY - 1)
#endif

proctype Replica(byte r) {
  byte subject, choice;
end:
  do
  /* Any incarnation that was ever taken may arrive, by a heartbeat or a stray request. */
  :: atomic {
    select (subject : 0 .. SUBJECTS - 1);
    select (choice : 0 .. highest_taken[subject]);
    d_step { learn(r, subject, choice); subject = 0; choice = 0 }
  }
  /* Record a request and answer it. The requester may use the reply arbitrarily late. */
  :: atomic {
    phase[r] == NORMAL || ROLLBACKS ->
    select (subject : 0 .. SUBJECTS - 1);
    d_step {
      if
      :: phase[subject] != NORMAL && subject != r ->
#ifdef BUG_PREVIOUS_NOT_RECORDED
        choice = (phase[subject] == RECORDING_NEW -> OWN(subject) : 0);
#else
        choice = OWN(subject);
#endif
        learn(r, subject, choice);
        reply_senders[subject] = reply_senders[subject] | BIT(r);
        reply_incarnation[subject] = (r < SUBJECTS -> OWN(r) : reply_incarnation[subject]);
        for (i : 0 .. SUBJECTS - 1) { learn(subject, i, vector[AT(r, i)]) }
      :: else
      fi;
      subject = 0;
      choice = 0
    }
  }
  :: d_step {
    phase[r] == RECORDING_PREVIOUS && COUNT(VALID_SENDERS(r)) >= MAJORITY &&
    OWN(r) < LAST_INCARNATION ->
    OWN(r)++;
    highest_taken[r] = MAX(highest_taken[r], OWN(r));
    start_phase(r, RECORDING_NEW)
  }
  :: d_step {
    phase[r] == RECORDING_NEW && COUNT(VALID_SENDERS(r)) >= MAJORITY ->
    /* Whatever the replica sent from an earlier disk is superseded. */
    assert(OWN(r) > highest_completed[r]);
    /* No message can make the complete replica recover again. */
    assert(OWN(r) == highest_taken[r]);
    highest_completed[r] = OWN(r);
    rolled_back = rolled_back & ~BIT(r);
    start_phase(r, NORMAL)
  }
  /* After cidrel confirm-disk, the replica takes part with whichever incarnation it has. */
  :: d_step {
    ROLLBACKS && phase[r] != NORMAL && !HAS(rolled_back, r) && COUNT(VALID_SENDERS(r)) >= CONFIRMED_QUORUM ->
    highest_completed[r] = OWN(r);
    start_phase(r, NORMAL)
  }
  /* Reboot, with the disk intact or with any earlier incarnations. */
  :: d_step {
    ROLLBACKS && r < SUBJECTS && fault_count[r] < FAULT_LIMIT(r) ->
    fault_count[r]++;
    start_phase(r, RECORDING_PREVIOUS)
  }
  :: atomic {
    ROLLBACKS && r < SUBJECTS && fault_count[r] < FAULT_LIMIT(r) && (rolled_back & ~BIT(r)) == 0 ->
    select (choice : 0 .. OWN(r));
    OWN(r) = choice;
    select (choice : 0 .. vector[AT(r, OTHER(r))]);
    vector[AT(r, OTHER(r))] = choice;
    choice = 0;
    fault_count[r]++;
    rolled_back = BIT(r);
    start_phase(r, RECORDING_PREVIOUS)
  }
  /* Restart during a recovery. */
  :: d_step {
    phase[r] == RECORDING_NEW && fault_count[r] < FAULT_LIMIT(r) ->
    fault_count[r]++;
    start_phase(r, RECORDING_PREVIOUS)
  }
  /* Lose the disk, in any phase. */
  :: d_step {
    !ROLLBACKS && r < SUBJECTS && fault_count[r] < FAULT_LIMIT(r) ->
    fault_count[r]++;
    for (i : 0 .. SUBJECTS - 1) { vector[AT(r, i)] = 0 }
    start_phase(r, RECORDING_PREVIOUS)
  }
  od
}

init {
  byte r;
  atomic {
    for (r : 0 .. REPLICAS - 1) { run Replica(r) }
  }
}
