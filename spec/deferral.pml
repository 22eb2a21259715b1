/* One attempt of one command, which a proxy resubmits after each deferral. Every batch may be
 * executed again at any later time. Two replicas execute each copy, and each may or may not have
 * read the ID's record, or have dropped a retired filter. See README.md. */

#define BATCHES 3
#define WINDOW 2
#define MAX_AGE 3
#define LAST_POSITION 10

#define SUBTRACT(value, count) (value > count -> value - count : 0)
#define THRESHOLD(known) SUBTRACT(known, WINDOW)
#define FLOOR SUBTRACT(tail, (WINDOW + MAX_AGE))

mtype = { UNANSWERED, READING, NEW_ID, POSITION, FORGOTTEN, TIMEOUT };

byte tail;
byte own_position;      /* Of the newest record of the command's ID, or 0. */
byte original_position; /* Of an earlier attempt's record, or 0. */
byte other_position;    /* Of a record whose key collides, or 0. */
bool is_other_retired;
bool is_time_retired;   /* The ID's time. The records of earlier attempts are then retired too. */
byte since;             /* LAST_POSITION stands for a write without SINCE. */
byte effect_count;

byte known[BATCHES];
bool has_proof[BATCHES];
byte batch_count;
bool had_earlier_window;
mtype reply = UNANSWERED; /* To the newest batch. */

/* The replica's state, and the results of evaluate_command(). */
bool has_read, has_dropped_filter;
bool is_visible, has_collision, is_forgotten, has_effect;

inline evaluate_command(batch) {
  if :: has_read = true :: has_read = false fi;
  if :: has_dropped_filter = true :: has_dropped_filter = false fi;
  is_visible = own_position > THRESHOLD(known[batch]);
#ifdef BUG_PROOF_IGNORES_EVERY_RECORD
  is_visible = is_visible && !has_proof[batch];
#else
  is_visible = is_visible && !(has_proof[batch] && own_position <= known[batch]);
#endif
#ifdef BUG_STALE_FILTER_COUNTS
  has_collision = other_position > FLOOR && !(is_other_retired && has_dropped_filter);
#else
  has_collision = other_position > FLOOR && !is_other_retired;
#endif
  has_collision = has_collision ||
      (own_position > FLOOR && !(is_time_retired && own_position == original_position));
#ifndef BUG_RETIRED_TIME_NOT_DEFERRED
  has_collision = has_collision || is_time_retired;
#endif
#ifdef BUG_DEFERRED_ONLY_UNTIL_READ
  has_collision = has_collision && !has_read;
#endif
  has_collision = has_collision && !has_proof[batch];
  /* Without a read, a replica knows only the records after a proof. */
  is_visible = is_visible && (has_read || has_proof[batch]);
  is_forgotten = since < THRESHOLD(known[batch]);
  has_effect = !is_visible && !has_collision && !is_forgotten
}

inline execute_batch(batch) {
  if
  :: THRESHOLD(known[batch]) < FLOOR -> result = TIMEOUT
  :: else ->
    evaluate_command(batch);
    has_follower_effect = has_effect;
    evaluate_command(batch);
    assert(has_effect == has_follower_effect);
    if
    :: has_effect ->
      tail++;
      own_position = tail;
      effect_count++;
      result = POSITION
    :: is_visible -> result = POSITION
    :: !is_visible && has_collision && !has_read -> result = READING
    :: !is_visible && is_forgotten && (has_read || !has_collision) -> result = FORGOTTEN
    :: else -> result = NEW_ID
    fi
  fi;
  /* The proxy may get the reply of any copy of its newest batch. */
  if
  :: batch == batch_count - 1 && reply == UNANSWERED ->
#ifndef BUG_FORGOTTEN_AFTER_EARLIER_WINDOW
    if :: result == FORGOTTEN && had_earlier_window -> result = TIMEOUT :: else fi;
#endif
    reply = result
  :: true
  fi;
  assert(effect_count <= 1);
  assert(effect_count == 0 || original_position <= THRESHOLD(known[0]));
  assert(effect_count == 0 || reply != FORGOTTEN);
#ifdef PROBE_EFFECT_AFTER_TWO_DEFERRALS
  assert(effect_count == 0 || batch < 2);
#endif
  d_step {
    has_read = false; has_dropped_filter = false; is_visible = false; has_collision = false;
    is_forgotten = false; has_effect = false; has_follower_effect = false; result = UNANSWERED
  }
}

init {
  byte index;
  bool has_follower_effect;
  mtype result = UNANSWERED;
  atomic {
    select(tail : 2 .. 5);
    select(original_position : 0 .. 2);
    select(other_position : 0 .. 2);
    if :: since = LAST_POSITION :: select(since : 0 .. 3) fi;
    own_position = original_position;
    known[0] = tail;
    batch_count = 1
  }
  do
  :: atomic { tail < LAST_POSITION -> tail++ }
  :: is_other_retired = true
  :: is_time_retired = true
  :: atomic {
       tail <= LAST_POSITION ->
       select(index : 0 .. batch_count - 1);
       execute_batch(index);
       index = 0
     }
  :: atomic {
       (reply == READING || reply == NEW_ID) && batch_count < BATCHES ->
       had_earlier_window = had_earlier_window || known[batch_count - 1] < known[0];
#ifdef BUG_RESUBMISSION_KNOWS_MORE
       known[batch_count] = tail;
#else
       /* Another command of the batch may have a lower first known position. */
       select(index : 0 .. known[0]);
       known[batch_count] = index;
       index = 0;
#endif
       has_proof[batch_count] = (reply == NEW_ID);
       batch_count++;
       reply = UNANSWERED
     }
  od
}
