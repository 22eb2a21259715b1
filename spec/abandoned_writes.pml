/* One replica leaves a log that an accepted loss has replaced. See README.md. */

/* The log has the entries 0 to last_index - 1, of one write each. The gap suffix has a further one. */
#define ENTRIES 3
#define ALL_THROUGH(count) ((1 << (count)) - 1)
#define GAP_WRITE (1 << ENTRIES)

byte trimmed_count, final_index, commit_point, last_index;
byte held_writes;  /* Each may have been acknowledged. */
byte saved_writes; /* In the directory `abandoned`. */
mtype = { NO_SUFFIX, ACTIVE, ABANDONED, IDLE, REQUESTED, HISTORY_COPIED, COPIED }
mtype suffix = NO_SUFFIX;
bool is_replaced, is_incomplete;

/* In memory. */
bool is_tail_saved;
mtype copy_state = IDLE;
byte requested_final_index;

#define DROP(writes) assert(((writes) & held_writes & ~saved_writes) == 0)
/* The owner does not poll the replica until both are saved. */
#define MAY_POLL ((!is_replaced || is_tail_saved) && suffix != ABANDONED)

inline abandon_suffix() {
#ifdef BUG_SUFFIX_CLEARED
  DROP(GAP_WRITE);
#endif
  suffix = (suffix == ACTIVE -> ABANDONED : suffix)
}

active proctype Replica() {
end:
  do
  :: d_step { !is_replaced && last_index < ENTRIES -> held_writes = held_writes | 1 << last_index; last_index++ }
  :: d_step { !is_replaced && !is_incomplete && suffix == NO_SUFFIX -> suffix = ACTIVE; held_writes = held_writes | GAP_WRITE }
  :: d_step { !is_replaced && commit_point < last_index -> commit_point++ }
  /* Execution may stay blocked for any time, and go on during the copy. */
  :: d_step { final_index < commit_point -> final_index++ }
  :: d_step { trimmed_count < final_index -> trimmed_count++ }
  :: d_step { !is_replaced -> is_replaced = true }
  :: d_step { MAY_POLL && is_replaced && suffix == ACTIVE -> abandon_suffix() }
  :: d_step { !is_incomplete -> is_incomplete = true; abandon_suffix() }
  /* A crash. */
  :: d_step {
    is_tail_saved = false;
    copy_state = IDLE;
    final_index = trimmed_count;
#ifdef BUG_REPLAY_DROPS_SUFFIX
    if
    :: is_incomplete -> DROP(GAP_WRITE)
    :: else
    fi;
#endif
    suffix = (suffix == NO_SUFFIX -> NO_SUFFIX : (is_incomplete -> ABANDONED : ACTIVE))
  }

  :: d_step { suffix == ABANDONED -> saved_writes = saved_writes | GAP_WRITE; suffix = NO_SUFFIX }
  :: d_step {
    is_replaced && !is_tail_saved ->
    saved_writes = saved_writes | (ALL_THROUGH(last_index) & ~ALL_THROUGH(commit_point));
    is_tail_saved = true
  }
  :: d_step { MAY_POLL && is_replaced && copy_state == IDLE -> copy_state = REQUESTED; requested_final_index = final_index }
  :: d_step {
    copy_state == REQUESTED ->
#ifdef BUG_ARCHIVE_NOT_READ
    saved_writes = saved_writes | (ALL_THROUGH(final_index) & ~ALL_THROUGH(trimmed_count));
#else
    saved_writes = saved_writes | ALL_THROUGH(final_index);
#endif
    copy_state = HISTORY_COPIED
  }
  :: d_step {
    copy_state == HISTORY_COPIED ->
#ifdef BUG_FINAL_INDEX_READ_AFTER_HISTORY
    requested_final_index = final_index;
#endif
#ifndef BUG_UNEXECUTED_NOT_SAVED
    saved_writes = saved_writes | (ALL_THROUGH(commit_point) & ~ALL_THROUGH(requested_final_index));
#endif
    copy_state = COPIED
  }

  /* The discard, or the adoption of a checkpoint of the new log. */
#ifdef BUG_CHECKPOINT_REPLACES_COMMITS
  :: d_step { MAY_POLL && is_replaced -> DROP(ALL_THROUGH(ENTRIES)) }
#endif
  :: d_step {
    MAY_POLL && copy_state == COPIED ->
#ifdef PROBE_DISCARD_WITH_UNEXECUTED_ENTRIES
    assert(final_index == commit_point);
#endif
    DROP(ALL_THROUGH(ENTRIES))
  }
  od
}
