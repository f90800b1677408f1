/*
 * The life of a shard: creation, two write set changes, restores, readiness, recover and evidence.
 *
 * protocol.pml shows that the latest head of a takeover quorum extends every commit. This
 * model therefore makes a takeover one step, and a head only a position in the shard's life:
 *
 *   0 nothing   1 genesis   2 SET_0   3 joint   4 SET_1   5 joint   6 SET_2   7 more entries
 *
 * A fork is a takeover that adopts, or a creation that ignores, less than was signed. With IMPORT,
 * the genesis head is that of a cutover, which nodes take for the absence of the shard.
 * Each read of the lock yields any earlier record, or none.
 * At most one disk is stale, and a disk stops being stale exactly when its node is ready.
 *
 * Bounds: NODES, and SET_0 to SET_2 as bit masks. A set of one member, which one node's
 * configuration could once cause, must give a fork. So must each of FORGET_SUCCESSOR,
 * RECOVER_ALONE, TRUST_EMPTY_LOCK, IMPORT_ON_MAJORITY, SKIP_CONFIRMATION and IGNORE_EVIDENCE,
 * which remove one rule. PAST_F allows any number of stale disks; then only what the outside evidence has seen must survive.
 */

#define GENESIS 1
#define LAST_HEAD 7
#define BIT(n) (1 << (n))
#define ALL_NODES (BIT(NODES) - 1)
#define COUNT(mask) (((mask) & 1) + ((mask) >> 1 & 1) + ((mask) >> 2 & 1) + ((mask) >> 3 & 1) + ((mask) >> 4 & 1))

#define CURRENT(head) ((head) <= 3 -> SET_0 : ((head) <= 5 -> SET_1 : SET_2))
#define NEXT(head) CURRENT((head) + 1)
#define MEMBERS(head) (CURRENT(head) | NEXT(head))
#define IS_MAJORITY(set, mask) (2 * COUNT((set) & (mask)) > COUNT(set))
#define HAS_MAJORITY(head, mask) (IS_MAJORITY(CURRENT(head), mask) && IS_MAJORITY(NEXT(head), mask))
#define IS_QUORUM(set) (IS_MAJORITY(set, answered & recovered) || (answered & (set)) == (set))

#ifdef IMPORT
#define ABSENT_HEAD GENESIS
#else
#define ABSENT_HEAD 0
#endif

/* The first head of an import needs every member, and none may have restarted since it accepted that head. */
#if !defined(IMPORT) || defined(IMPORT_ON_MAJORITY)
#define IS_CONFIRMED true
#elif defined(SKIP_CONFIRMATION)
#define IS_CONFIRMED (accepted == SET_0)
#else
#define IS_CONFIRMED ((accepted & bound) == SET_0)
#endif

#ifdef PAST_F
#define IS_TOLERATED(failed) true
#define PROTECTED_HEAD evidence
#else
#define IS_TOLERATED(failed) (COUNT((failed) | stale) <= 1)
#define PROTECTED_HEAD signed_head
#endif

/* A stored head is a tail on one of its members, and otherwise a committed head without entries. */
byte stored[NODES];
byte recovered, stale, signed_head, evidence;
/* The sequencer proposes one head at a time, to the boots that it knew at its takeover. */
byte proposed, bound, accepted;
/* These are zero between steps. */
byte node, answered, latest, lock_head, i;

inline query_nodes() {
  select(answered : 0 .. ALL_NODES);
  latest = 0;
  d_step {
    for (i : 0 .. NODES - 1) { latest = ((answered & BIT(i)) && stored[i] > latest -> stored[i] : latest) }
    i = 0
  }
}

inline start_term(head) { proposed = head; bound = ALL_NODES; accepted = 0 }

inline create_shard() {
  query_nodes();
  if
  :: latest <= GENESIS && evidence == 0 && (answered & SET_0) == SET_0 && IS_TOLERATED(ALL_NODES & ~answered) ->
    assert(PROTECTED_HEAD == 0);
    for (i : 0 .. NODES - 1) { stored[i] = (SET_0 & BIT(i) -> GENESIS : stored[i]) }
    start_term(GENESIS + 1)
  :: else
  fi
}

inline take_over() {
  query_nodes();
  select(lock_head : 0 .. signed_head);
  if
  :: latest <= GENESIS || latest < lock_head
#ifndef IGNORE_EVIDENCE
  :: latest < evidence && !HAS_MAJORITY(latest, answered & recovered)
#endif
  :: else ->
    if
    :: IS_QUORUM(CURRENT(latest)) && IS_QUORUM(NEXT(latest)) ->
      assert(latest >= PROTECTED_HEAD); start_term(latest)
    :: HAS_MAJORITY(latest, answered) && IS_TOLERATED(MEMBERS(latest) & ~answered) -> /* recover */
      assert(latest >= PROTECTED_HEAD); start_term(latest)
#ifdef RECOVER_ALONE
    :: latest == 4 && COUNT(SET_1) == 2 && IS_TOLERATED(SET_1 & ~answered) -> start_term(6)
#endif
    :: else
    fi
  fi
}

inline accept_head() {
  if
  :: proposed && (bound & MEMBERS(proposed) & BIT(node)) ->
    stored[node] = proposed;
    accepted = accepted | BIT(node);
    recovered = recovered | BIT(node);
    stale = stale & ~BIT(node)
  :: else
  fi
}

inline restart_node() {
  recovered = recovered & ~BIT(node);
  bound = bound & ~BIT(node);
  if
  :: IS_TOLERATED(BIT(node)) ->
#ifndef PAST_F
    stale = stale | BIT(node);
#endif
    select(latest : 0 .. stored[node]);
    stored[node] = latest
  :: skip
  fi
}

/* The two ways to become ready without accepting a head. */
inline confirm_readiness() {
  query_nodes();
  if
  :: signed_head && HAS_MAJORITY(latest, answered & recovered) && !((MEMBERS(latest) | MEMBERS(signed_head)) & BIT(node)) ->
#ifndef FORGET_SUCCESSOR
    stored[node] = (signed_head > stored[node] -> signed_head : stored[node]);
#endif
    stale = stale & ~BIT(node)
#ifdef TRUST_EMPTY_LOCK
  :: stale = stale & ~BIT(node)
#else
  :: latest <= ABSENT_HEAD && COUNT(ALL_NODES & ~answered) <= 1 -> stale = stale & ~BIT(node)
#endif
  :: else
  fi
}

active proctype cluster() {
  do
  :: atomic {
      if
      :: create_shard()
      :: take_over()
      :: proposed && HAS_MAJORITY(proposed, accepted) && (proposed > GENESIS + 1 || IS_CONFIRMED) ->
        signed_head = proposed;
#ifdef PAST_F
        if
        :: HAS_MAJORITY(proposed, accepted & bound) && proposed > evidence -> evidence = proposed
        :: skip /* The evidence lags. */
        fi;
#endif
        proposed = (proposed < LAST_HEAD -> proposed + 1 : 0);
        accepted = 0
      :: select(node : 0 .. NODES - 1);
        if
        :: accept_head()
        :: restart_node()
        :: stale & BIT(node) -> confirm_readiness()
        fi
      fi;
      node = 0; answered = 0; latest = 0; lock_head = 0; i = 0
    }
  od
}
