/*
 * The rule by which a cold start decides whether the mirror was following the shard.
 *
 * In each tick, the shard commits a head, stores one without a commit, or is stopped. A healthy mirror records a
 * commit within MAX_LAG - MAX_GAP ticks, unless the shard stops first. A cold start may follow any tick, on these disks or a copy.
 *
 * It must not wait if the mirror has always been healthy. COMPARE_HEAD, which uses the head's own timestamp, must violate that.
 * It must wait once the shard has committed for over MAX_LAG consecutive ticks without a record, until there is one.
 * SKIP_CHECK, and RESET_AFTER_GAP, which forgets the requirement at a gap, must violate that.
 */

#define MAX_GAP 2
#define MAX_LAG 5
#define MAX_DELAY (MAX_LAG - MAX_GAP)

/* These are ticks, or zero. head, min_timestamp and start_timestamp describe the last stored head. */
byte now, head, min_timestamp, start_timestamp, committed, recorded;
/* pending is the oldest commit that the running sequencer has yet to record. */
byte pending;
/* unrecorded_count is the number of consecutive ticks with a commit since the last record. */
byte unrecorded_count;
bool has_mirror_failed, must_wait;

#if defined(COMPARE_HEAD)
#define IS_WAITING (recorded + MAX_LAG < head)
#elif defined(SKIP_CHECK)
#define IS_WAITING false
#else
#define IS_WAITING (recorded < min_timestamp)
#endif

inline store_head() {
  head = now;
  if
  :: start_timestamp == 0 || now - committed > MAX_GAP ->
#ifdef RESET_AFTER_GAP
    min_timestamp = 0;
#endif
    start_timestamp = now
  :: else ->
    min_timestamp = (committed >= start_timestamp + MAX_LAG -> committed - MAX_LAG : min_timestamp)
  fi
}

inline record_commit() {
  recorded = committed; pending = 0; unrecorded_count = 0; must_wait = false
}

active proctype shard() {
  do
  :: now < TICKS -> atomic {
      now++;
      if
      :: store_head(); committed = now; unrecorded_count++; pending = (pending -> pending : now)
      :: store_head(); unrecorded_count = 0
      /* A stop lasts longer than MAX_GAP, and discards the pending record. */
      :: now = now + MAX_GAP; unrecorded_count = 0; pending = 0
      fi;
      must_wait = must_wait || unrecorded_count > MAX_LAG + 1;
      if
      :: pending -> record_commit()
      :: !pending || now < pending + MAX_DELAY
      :: has_mirror_failed = true
      fi;
      assert(has_mirror_failed || !IS_WAITING);
      assert(!must_wait || IS_WAITING)
    }
  :: else -> break
  od
}
