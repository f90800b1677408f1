/*
 * Commit, takeover, write set change and recovery from a rolled-back disk.
 *
 * Each sequencer takes over once and appends one entry of its own. The lock is
 * adversarial: it hands out any epoch counter, repeated ones included, and lets
 * every compare-and-swap succeed. That includes every behavior of a correct lock
 * and of one that is rolled back at any time, and a takeover that fences and appends
 * before its claim has succeeded. A call to a member is one atomic step
 * that may be postponed for ever, which covers lost and delayed messages.
 *
 * Bounds: SEQUENCERS, RESTARTS, and MEMBERS (4 enables the change from {0,1,2} to
 * {0,1,3}). At most one disk is stale at a time.
 *
 * TRUST_DISK and SINGLE_FENCE each remove one rule, and must give a fork.
 */

#define OLD_SET 7
#define NEW_SET 11
#define OLD 0
#define JOINT 1
#define NEW 2

#define BIT(m) (1 << (m))
#define HAS_MAJORITY_OF(set, mask) ((((mask) & set) & (((mask) & set) - 1)) != 0)
#define HAS_QUORUM_OF(set) (HAS_MAJORITY_OF(set, trusted) || (answered & set) == set)
#define HOLDS_IN_EACH_SET(in_old, in_new) ((membership == NEW || (in_old)) && (membership == OLD || (in_new)))
#define HAS_TAKEOVER_QUORUM HOLDS_IN_EACH_SET(HAS_QUORUM_OF(OLD_SET), HAS_QUORUM_OF(NEW_SET))
#define IS_DURABLE HOLDS_IN_EACH_SET(HAS_MAJORITY_OF(OLD_SET, accepted), HAS_MAJORITY_OF(NEW_SET, accepted))

/* A head's rank orders it: the epoch counter, then the membership step. */
#define RANK(epoch_counter, step) (3 * (epoch_counter) + (step))
#define IS_SAME_BOOT(m) (known_boot[m] == boot[m])
#define HAS_PROMISED(m) (promised_counter[m] == counter && promised_nonce[m] == _pid)

#if MEMBERS == 4
#define ANY_MEMBER(action) action(0) :: action(1) :: action(2) :: action(3)
#else
#define ANY_MEMBER(action) action(0) :: action(1) :: action(2)
#endif

/* A log is a number in base 4 with one digit per entry: its sequencer plus one. */
#define IS_PREFIX(x, y) ((x) == (y) || (x) == (y) / 4 || (x) == (y) / 16 || (x) == 0)

/* Durable member state. */
byte promised_counter[MEMBERS], promised_nonce[MEMBERS], head_rank[MEMBERS], tail[MEMBERS];
/* Volatile member state. */
byte boot[MEMBERS];
byte recovered = OLD_SET;

byte stale, restart_count;
/* The longest log that was signed. */
byte signed_log;

inline fence(m) {
  d_step {
    (eligible & ~answered & BIT(m)) && IS_SAME_BOOT(m) && (counter > promised_counter[m] || HAS_PROMISED(m)) ->
    promised_counter[m] = counter;
    promised_nonce[m] = _pid;
    answered = answered | BIT(m);
    trusted = trusted | (recovered & BIT(m));
    if
    :: head_rank[m] > adopted_rank -> adopted_rank = head_rank[m]; log = tail[m]; membership = adopted_rank % 3
    :: else
    fi
  }
}

inline append(m) {
  d_step {
    !(accepted & BIT(m)) && IS_SAME_BOOT(m) && (counter > promised_counter[m] || HAS_PROMISED(m)) ->
    promised_counter[m] = counter; /* A late follower is fenced first. */
    promised_nonce[m] = _pid;
    head_rank[m] = RANK(counter, membership);
    tail[m] = log;
    accepted = accepted | BIT(m);
    recovered = recovered | BIT(m);
    stale = stale & ~BIT(m)
  }
}

active [SEQUENCERS] proctype sequencer() {
  byte known_boot[MEMBERS], counter, eligible, answered, trusted, accepted, adopted_rank, membership, log, i;

  /* Learn the boot IDs, then claim an epoch. */
  atomic {
    for (i : 0 .. MEMBERS - 1) { known_boot[i] = boot[i] }
    eligible = BIT(MEMBERS) - 1;
    if
    :: counter = _pid + 1
    :: _pid == 1 -> counter = 1
    fi
  }
#ifndef SINGLE_FENCE
  do
  :: ANY_MEMBER(fence)
  :: atomic { HAS_TAKEOVER_QUORUM -> eligible = answered; answered = 0; trusted = 0; adopted_rank = 0; log = 0; membership = OLD; break }
  od;
#endif
  do
  :: ANY_MEMBER(fence)
  :: atomic { HAS_TAKEOVER_QUORUM -> log = 4 * log + _pid + 1; eligible = 0; answered = 0; trusted = 0; adopted_rank = 0; break }
  od;
  do
  :: ANY_MEMBER(append)
  :: atomic {
      IS_DURABLE ->
      assert(IS_PREFIX(log, signed_log) || IS_PREFIX(signed_log, log));
      signed_log = (log > signed_log -> log : signed_log);
      if
      :: MEMBERS == 4 && membership != NEW -> membership++; accepted = 0
      :: else
      fi
    }
  od
}

inline restart(m) {
  atomic {
    restart_count < RESTARTS ->
    restart_count++;
    boot[m]++;
#ifndef TRUST_DISK
    recovered = recovered & ~BIT(m);
#endif
    if
    :: skip
    :: (stale & ~BIT(m)) == 0 ->
      stale = BIT(m);
      promised_counter[m] = 0;
      promised_nonce[m] = 0;
      if
      :: head_rank[m] = 0; tail[m] = 0 /* Back to the initial state. */
      :: promised_counter[m] = head_rank[m] / 3; promised_nonce[m] = SEQUENCERS /* Only later promises are lost. */
      fi
    fi
  }
}

active proctype faults() {
  do
  :: ANY_MEMBER(restart)
  od
}
