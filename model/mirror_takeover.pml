/*
 * Takeovers, modes and operators' commands of journal/mirror-commits.md (rules C, T, M and O).
 *
 * mirror_ring.pml shows that the ring is a register with compare-and-swap, and protocol.pml that two fences act as
 * one step. A head is an ID, which serves as its timestamp, and adds one entry. A term draws any epoch, and the lock
 * grants every swap. A member may restart at any time, so any takeover may be a cold start. A takeover
 * whose members are all empty is `recover --from-mirror`.
 *
 * While the ring is open and intact, any number of disks may take any head. Otherwise at most f are stale.
 *
 * Bounds: NODES, HEADS after the first, EPOCHS after the first, TERMS at a time (at most 2), and the write sets SET_0 and
 * SET_1 as bit masks. With ONLY_COLD_STARTS, no member is trusted and each claim precedes its fence. These macros add behavior:
 *   MODES           entering and leaving; with START_ASYNCHRONOUS, the first head is asynchronous
 *   EMPTY_HEADS     heads that add no entry, so that equal trees do not imply a common history
 *   TOTAL_LOSS      the loss of every disk, in any mode
 *   MEMORY          restores and clones with memory
 *   BUCKET_RESTORE  a restored or emptied bucket
 *   MIXED_RESTORE   with BUCKET_RESTORE: keys from different times, so that a search may end at any object that was sent
 *   FALSE_BEHIND    an intact ring that seems behind, as by rule T5.4; CAN_RESUME does not hold then
 *   OVERRIDE        continuing without the bucket, which stays reachable for other takeovers
 * A macro that begins with ALLOW_ admits one of the stated unsafe cases, and one that begins with REACH_
 * asserts that a state is unreachable. Each other macro that the model tests removes one rule.
 */

#include "mirror_common.h"

#define BIT(n) (1 << (n))
#define ALL_NODES (BIT(NODES) - 1)
#ifndef SET_0
#define SET_0 ALL_NODES
#endif
#ifndef SET_1
#define SET_1 SET_0
#endif
#ifdef ONLY_COLD_STARTS
#define HAS_FAILOVERS false
#else
#define HAS_FAILOVERS true
#endif
#define COUNT(mask) (((mask) & 1) + ((mask) >> 1 & 1) + ((mask) >> 2 & 1) + ((mask) >> 3 & 1) + ((mask) >> 4 & 1) + ((mask) >> 5 & 1))
#define F (COUNT(SET_0) / 2)

#define OLD 0
#define JOINT 1
#define NEW 2
#define CURRENT(head) (membership[head] == NEW -> SET_1 : SET_0)
#define NEXT(head) (membership[head] == OLD -> SET_0 : SET_1)
#define MEMBERS(head) (CURRENT(head) | NEXT(head))
#define IS_MAJORITY(set, mask) (2 * COUNT((set) & (mask)) > COUNT(set))
#define HAS_MAJORITY(head, mask) (IS_MAJORITY(CURRENT(head), mask) && IS_MAJORITY(NEXT(head), mask))
/* A fence records, as two bits, which of SET_0 and SET_1 meet a condition. */
#define MAJORITY_BITS(mask) (IS_MAJORITY(SET_0, mask) | IS_MAJORITY(SET_1, mask) << 1)
#define COMPLETE_BITS(mask) (((mask) & SET_0) == SET_0 | (((mask) & SET_1) == SET_1) << 1)
#define SET_BITS(head) (membership[head] == OLD -> 1 : (membership[head] == JOINT -> 3 : 2))
#define HOLDS_IN_EACH_SET(head, bits) (((bits) & SET_BITS(head)) == SET_BITS(head))
#define HAS_ANSWERS(head) HOLDS_IN_EACH_SET(head, TERM.answering_sets)
#define IS_FAILOVER (TERM.head != 0 && HOLDS_IN_EACH_SET(TERM.head, TERM.trusted_sets))
/* The quorum of a takeover in asynchronous mode. */
#define HAS_DISK_QUORUM (TERM.head != 0 && HOLDS_IN_EACH_SET(TERM.head, TERM.trusted_sets | TERM.complete_sets))

/* The modes of a head. The first two need a PUT. */
#define SYNCHRONOUS 0
#define LEAVING 1
#define ASYNCHRONOUS 2
#define DETACHING 3
#define NEEDS_PUT(head) (mode[head] <= LEAVING)

#define EXTENDS(head, earlier) ((earlier) == 0 || (ancestors[head] & BIT(earlier)) != 0)
#ifdef EMPTY_HEADS
#define EXTENDS_TREE(head, earlier) EXTENDS(head, last_entry[earlier])
#else
#define EXTENDS_TREE(head, earlier) EXTENDS(head, earlier)
#endif
/* A node can evaluate EXTENDS_TREE, COVERS and IS_AFTER, but not EXTENDS. */
#define COVERS(head, earlier) ((head) >= (earlier) && EXTENDS_TREE(head, earlier))
#define IS_AFTER(head, other) (epoch[head] > epoch[other] || epoch[head] == epoch[other] && (head) > (other))
#ifdef RECORD_PLANNED_STOP
#define IS_OPEN(head) ((head) != 0 && (mode[head] == SYNCHRONOUS || (head) == stop_head))
#else
#define IS_OPEN(head) ((head) != 0 && mode[head] == SYNCHRONOUS)
#endif

#if defined(RESUME_FROM_CLOSED_RING)
#define IS_RESUMABLE(head) ((head) != 0)
#elif defined(REQUIRE_DISK_QUORUM)
#define IS_RESUMABLE(head) false
#else
#define IS_RESUMABLE(head) IS_OPEN(head)
#endif
/* Rule T7. */
#define HAS_HIGHER_EPOCH (epoch[TERM.head] > epoch[TERM.expected_head])
#define EXTENDS_RING (COVERS(TERM.head, TERM.expected_head) && !IS_AFTER(TERM.expected_head, TERM.head))
#if defined(IGNORE_CLOSED_RING)
#define COVERS_RING true
#elif defined(IGNORE_CLOSING_EPOCH)
#define COVERS_RING (HAS_HIGHER_EPOCH || COVERS(TERM.head, TERM.expected_head))
#elif defined(IGNORE_RING_IF_BEHIND)
#define COVERS_RING (is_ring_behind || EXTENDS_RING)
#else
#define COVERS_RING (HAS_HIGHER_EPOCH || EXTENDS_RING)
#endif

#ifdef ALLOW_ASYNCHRONOUS_MEMORY
#define IS_RESTORABLE_WITH_MEMORY(head) true
#else
#define IS_RESTORABLE_WITH_MEMORY(head) IS_OPEN(head)
#endif

#define IS_PROTECTED (IS_OPEN(ring_head) && !is_restored && !is_abandoned)
#ifdef ALLOW_BUCKET_AND_MEMORY
#define HAS_RESTORED_MEMORY false
#else
#define HAS_RESTORED_MEMORY (with_memory != 0)
#endif
#ifdef ALLOW_MORE_STALE_DISKS
#define IS_TOLERATED(mask) true
#else
#define IS_TOLERATED(mask) (COUNT((mask) | stale | excluded) <= F && !HAS_RESTORED_MEMORY)
#endif

/* The phases of a term. A fence before the claim only shows whether the takeover needs the ring. */
#define UNUSED 0
#define CLAIMED 1
#define FENCED 2
#define ADOPTED 3
#define DURABLE 4
#define COMMITTED 5

typedef term_state {
  byte phase, term_epoch, head;
  /* The ring's head at the term's last PUT. The ring is unchanged if it has that head and the term's epoch. */
  byte expected_head;
  bool has_claim;
  /* The members that have not been rolled back since the term learned their boot IDs. */
  byte bound;
  /* These are zero after the adoption. */
  byte answering_sets, trusted_sets, complete_sets;
  bool has_stale_answer, exceeds_f
}
#define TERM terms[term]
/* More than f disks were stale at the fence, and the bucket has been restored since. */
#define IS_PAST_BOTH_MODELS (is_restored && TERM.exceeds_f && TERM.head != 0)

term_state terms[TERMS];
byte ancestors[HEADS + 2], epoch[HEADS + 2], mode[HEADS + 2], membership[HEADS + 2], last_head = 1;
#ifdef EMPTY_HEADS
/* The head that added the last entry of each head's tree. */
byte last_entry[HEADS + 2];
#endif
#ifdef MIXED_RESTORE
/* A bit mask of the heads that have been durable. */
byte durable_heads = BIT(1);
#endif
byte tail[NODES], promised[NODES];
/* ring_epoch is the highest epoch that the ring has granted. */
byte ring_head = 1, ring_epoch;
/* The latest head that the lock has held, and the largest that was signed. */
byte swapped_head = 1, signed_head = 1;
#ifdef RECORD_PLANNED_STOP
byte stop_head;
#endif
#ifdef ADOPT_ONLY_CLAIMED_EPOCH
byte replaced_epoch;
#endif

/* No node can read these. They state the fault model. */
byte stale, with_memory, excluded;
bool is_restored, is_abandoned, is_lost;

/* These are zero between steps. */
byte term, node, mask, admitting, max_reported_head, chosen, next_mode, i;
bool is_ring_behind, is_next_empty;

inline choose_subset(subset, set) {
  subset = set;
  do
  :: subset != 0 -> subset = (subset - 1) & set
  :: break
  od;
  skip
}

inline clear_reports() {
  TERM.answering_sets = 0; TERM.trusted_sets = 0; TERM.complete_sets = 0; TERM.has_stale_answer = false; TERM.exceeds_f = false
}

inline end_term() {
  TERM.phase = UNUSED; TERM.term_epoch = 0; TERM.head = 0; TERM.expected_head = 0; TERM.bound = 0;
  TERM.has_claim = false;
  clear_reports()
}

inline claim_epoch() {
#ifdef ADOPT_ONLY_CLAIMED_EPOCH
  replaced_epoch = ring_epoch;
#endif
#ifndef SKIP_CLAIM
  ring_epoch = TERM.term_epoch;
#endif
  TERM.expected_head = ring_head;
  TERM.has_claim = true
}

/* A stale disk has no stored tail, because it may report any. */
inline roll_back_disks(disks) {
  for (i : 0 .. NODES - 1) { tail[i] = ((disks) & BIT(i) -> 0 : tail[i]); promised[i] = ((disks) & BIT(i) -> 0 : promised[i]) }
  stale = stale | (disks)
}

/* A rollback matters only to a later takeover, so it happens just before one. It changes the boot ID, unless it restores memory. */
inline restart_with_stale_disks() {
  choose_subset(mask, ALL_NODES);
  d_step {
    mask = (IS_PROTECTED || IS_TOLERATED(mask) -> mask : 0);
    roll_back_disks(mask);
    with_memory = with_memory & ~mask;
    for (i : 0 .. TERMS - 1) { terms[i].bound = terms[i].bound & ~mask }
    mask = 0
  }
}

/* Sets mask to the members that answer, and TERM.head to their latest tail. */
inline fence_members() {
  d_step {
#ifdef LEARN_BOOTS_AFTER_CLAIM
    TERM.bound = ALL_NODES;
#endif
    admitting = TERM.bound;
    for (i : 0 .. NODES - 1) { admitting = (promised[i] >= TERM.term_epoch -> admitting & ~BIT(i) : admitting) }
    i = 0
  }
  choose_subset(mask, admitting);
  max_reported_head = (COUNT(mask) > F && (mask & stale) != 0 && !is_lost -> last_head : 0);
  choose(chosen, 0, max_reported_head);
  if
  :: COUNT(mask) > F && epoch[chosen] < TERM.term_epoch && ((mask & with_memory) == 0 || IS_RESTORABLE_WITH_MEMORY(chosen)) ->
    d_step {
      for (i : 0 .. NODES - 1) {
        chosen = ((mask & BIT(i)) && IS_AFTER(tail[i], chosen) -> tail[i] : chosen);
        promised[i] = (mask & BIT(i) -> TERM.term_epoch : promised[i])
      }
      TERM.phase = FENCED; TERM.head = chosen;
      TERM.answering_sets = MAJORITY_BITS(mask); TERM.complete_sets = COMPLETE_BITS(mask);
      TERM.has_stale_answer = (mask & stale) != 0; TERM.exceeds_f = COUNT(stale) > F || HAS_RESTORED_MEMORY;
      chosen = 0
    }
    if
    :: HAS_FAILOVERS -> TERM.trusted_sets = MAJORITY_BITS(mask & (~stale | with_memory))
    :: skip /* A cold start. */
    fi
  :: else -> end_term()
  fi
}

inline adopt_head(adopted) {
  TERM.head = adopted; TERM.phase = ADOPTED;
  clear_reports()
}

/* Rule T5. chosen is the newest committed head that the lock, a member, a standby or a witness reports. */
inline compare_with_ring() {
#ifndef IGNORE_COMMITTED_STATE
  is_ring_behind = is_ring_behind || !COVERS(TERM.expected_head, chosen);
#endif
#ifndef IGNORE_LATER_MODE
  is_ring_behind = is_ring_behind || IS_AFTER(TERM.head, TERM.expected_head) && !NEEDS_PUT(TERM.head);
#endif
#ifndef IGNORE_DIVERGENT_EPOCH
  is_ring_behind = is_ring_behind || HAS_HIGHER_EPOCH && !COVERS(TERM.head, TERM.expected_head);
#endif
}

inline adopt_with_ring() {
#if defined(ADOPT_ONLY_RING)
  chosen = TERM.expected_head;
#elif defined(ADOPT_ANY_TAIL)
  chosen = (IS_AFTER(TERM.head, TERM.expected_head) -> TERM.head : TERM.expected_head);
#elif defined(ADOPT_ONLY_CLAIMED_EPOCH)
  chosen = (epoch[TERM.head] >= replaced_epoch && COVERS(TERM.head, TERM.expected_head) -> TERM.head : TERM.expected_head);
#else
  chosen = (IS_AFTER(TERM.head, TERM.expected_head) && COVERS(TERM.head, TERM.expected_head) -> TERM.head : TERM.expected_head);
#endif
  if
  :: !HAS_ANSWERS(chosen) ->
#ifdef REQUIRE_HOST_MAJORITY
    CHECK(CAN_RESUME, false);
#endif
    end_term()
#ifndef RESUME_WITHOUT_OPERATOR
  /* Only `recover --from-mirror` continues, and its operator vouches for the bucket. */
  :: TERM.head == 0 && (is_restored || is_abandoned) -> end_term()
#endif
#ifndef ALLOW_BUCKET_AND_DISK
  /* The new unsafe case. */
  :: is_restored && TERM.head != 0 && TERM.has_stale_answer && !HAS_DISK_QUORUM && !is_ring_behind -> end_term()
#endif
  :: else -> adopt_head(chosen)
  fi
}

inline adopt_with_disks() {
  if
  :: HAS_DISK_QUORUM && COVERS(TERM.head, chosen) && COVERS_RING -> adopt_head(TERM.head)
  :: else ->
    /* With an open and intact ring, a takeover is refused only if a later one has claimed. */
    CHECK(CAN_RESUME, !IS_PROTECTED || ring_epoch != TERM.term_epoch);
    /* Otherwise all members suffice, if at most f are stale. */
    CHECK(CAN_RESUME, TERM.complete_sets != 3 || TERM.bound != ALL_NODES || TERM.exceeds_f ||
      epoch[swapped_head] >= TERM.term_epoch || ring_epoch != TERM.term_epoch);
    end_term()
  fi
}

inline decide_takeover() {
#if defined(BUCKET_RESTORE) || defined(EMPTY_HEADS)
  choose(chosen, 0, swapped_head);
  chosen = (EXTENDS(swapped_head, chosen) -> chosen : 0);
#else
  if
  :: chosen = swapped_head
  :: skip /* The lock was rolled back. */
  fi;
#endif
#ifdef FALSE_BEHIND
  choose(is_ring_behind, 0, 1);
#endif
  d_step {
    compare_with_ring();
    if
    :: IS_PAST_BOTH_MODELS -> end_term()
    :: !IS_PAST_BOTH_MODELS && !is_ring_behind && IS_RESUMABLE(TERM.expected_head) ->
#ifdef IGNORE_COMMITTED_STATE
      is_ring_behind = !COVERS(TERM.expected_head, chosen); /* The case is then not among the stated ones. */
#endif
      adopt_with_ring()
    :: else -> adopt_with_disks()
    fi
  }
}

inline create_head(parent, head_epoch, is_empty) {
  last_head++;
  ancestors[last_head] = ancestors[parent] | BIT(last_head); epoch[last_head] = head_epoch;
#ifdef EMPTY_HEADS
  last_entry[last_head] = (is_empty -> last_entry[parent] : last_head);
#endif
}

/* Sends a child of TERM.head to any members. The term ends unless it becomes durable. Members ignore the epoch's nonce, which is the worst case. */
inline append_head() {
  choose_subset(mask, TERM.bound);
  if
  :: SET_0 != SET_1 && membership[TERM.head] != NEW && TERM.phase == COMMITTED && mode[TERM.head] != DETACHING -> chosen = 1
  :: chosen = 0
  fi;
#ifdef EMPTY_HEADS
  choose(is_next_empty, 0, 1);
#endif
  d_step {
    membership[last_head + 1] = membership[TERM.head] + chosen;
    mask = mask & MEMBERS(last_head + 1);
    for (i : 0 .. NODES - 1) { mask = (promised[i] > TERM.term_epoch -> mask & ~BIT(i) : mask) }
#if !defined(IGNORE_LATE_REPORT) && !defined(IGNORE_LATER_MODE)
    /* Rule T10. A member that is fenced after the adoption reports its tail too. */
    for (i : 0 .. NODES - 1) {
      mask = ((mask & BIT(i)) && next_mode <= LEAVING && IS_OPEN(TERM.expected_head) && IS_AFTER(tail[i], TERM.expected_head) &&
        !NEEDS_PUT(tail[i]) && !EXTENDS(TERM.head, tail[i]) -> 0 : mask)
    }
#endif
    if
    :: mask == 0 -> membership[last_head + 1] = 0; end_term()
    :: else ->
      create_head(TERM.head, TERM.term_epoch, is_next_empty);
      mode[last_head] = next_mode;
      for (i : 0 .. NODES - 1) {
        tail[i] = (mask & BIT(i) -> last_head : tail[i]);
        promised[i] = (mask & BIT(i) -> TERM.term_epoch : promised[i])
      }
      /* A member with restored memory can accept heads of a superseded term, and then stays stale. */
      stale = stale & ~(mask & (TERM.term_epoch >= ring_epoch && EXTENDS_TREE(last_head, signed_head) -> ALL_NODES : ~with_memory));
      with_memory = with_memory & stale;
      excluded = excluded & ~(NEEDS_PUT(last_head) -> 0 : mask);
      TERM.head = last_head; TERM.phase = DURABLE;
      if
      :: !HAS_MAJORITY(last_head, mask) -> end_term()
#ifndef DETACH_ON_MAJORITY
      :: next_mode == DETACHING && (MEMBERS(last_head) & ~mask & ~excluded) != 0 -> end_term()
#endif
      :: else ->
#ifdef MIXED_RESTORE
        durable_heads = durable_heads | BIT(last_head);
#endif
#ifdef SWAP_BEFORE_PUT
        swapped_head = last_head
#else
        skip
#endif
      fi
    fi
  }
}

/* Rules M2 and M3. Only the first head of an epoch enters or leaves. */
inline select_mode() {
  if
  :: TERM.phase == COMMITTED -> next_mode = (mode[TERM.head] == SYNCHRONOUS -> SYNCHRONOUS : ASYNCHRONOUS)
  :: TERM.phase == ADOPTED && mode[TERM.head] == DETACHING ->
#ifdef RESUME_DETACHING
    next_mode = DETACHING
#else
    end_term() /* Only the operator's command continues. With no member bound, the append has no effect. */
#endif
  :: TERM.phase == ADOPTED && mode[TERM.head] != DETACHING ->
    next_mode = mode[TERM.head];
#ifdef MODES
    if
    :: TERM.has_claim -> next_mode = SYNCHRONOUS
    /* An asynchronous shard closes a ring that a detachment or a restore has left open. */
    :: mode[TERM.head] == SYNCHRONOUS || TERM.has_claim && IS_OPEN(TERM.expected_head) -> next_mode = LEAVING
    :: skip
    fi
#endif
#ifdef FALL_BACK_AUTOMATICALLY
  :: next_mode = ASYNCHRONOUS
#endif
  fi
}

inline sign_head() {
  CHECK(NO_FORK, EXTENDS_TREE(TERM.head, signed_head) || EXTENDS_TREE(signed_head, TERM.head));
  CHECK(TIMESTAMPS_INCREASE, COVERS(TERM.head, signed_head) || COVERS(signed_head, TERM.head));
  signed_head = (COVERS(TERM.head, signed_head) -> TERM.head : signed_head);
  swapped_head = signed_head;
  TERM.phase = COMMITTED;
#if defined(REACH_REBUILD)
  CHECK(UNREACHABLE, !is_lost || stale == ALL_NODES || ancestors[signed_head] == (BIT(1) | BIT(signed_head)))
#elif defined(REACH_COMMIT_AFTER_RESTORE)
  CHECK(UNREACHABLE, !is_restored || TERM.term_epoch == 0 || !EXTENDS(TERM.head, 2) || TERM.head == 2)
#elif defined(REACH_NEW_WRITE_SET)
  CHECK(UNREACHABLE, membership[TERM.head] != NEW || TERM.term_epoch == 0)
#elif defined(REACH_OTHER_MODE)
  CHECK(UNREACHABLE, mode[TERM.head] + mode[1] != SYNCHRONOUS + ASYNCHRONOUS)
#endif
}

/*
 * Rule C4. Sets mask to the members that would confirm the term's epoch. One that confirms it later would do so now,
 * unless its memory is restored, so this is part of the PUT's step. An intact ring must be safe without the rule.
 */
inline confirm_epoch() {
  mask = ALL_NODES;
#ifndef SKIP_EPOCH_CONFIRMATION
  for (i : 0 .. NODES - 1) { mask = (is_restored && (promised[i] > TERM.term_epoch || !(TERM.bound & BIT(i))) -> mask & ~BIT(i) : mask) }
#endif
}

inline put_head() {
  if
  /* A restored key can match the tag of any term. */
  :: (is_restored || ring_head == TERM.expected_head && ring_epoch <= TERM.term_epoch) && (mode[TERM.head] == SYNCHRONOUS || IS_TOLERATED(0)) ->
    d_step { confirm_epoch(); ring_head = TERM.head; ring_epoch = TERM.term_epoch; TERM.expected_head = TERM.head }
    if
    :: HAS_MAJORITY(TERM.head, mask) -> d_step { sign_head() }
    :: d_step { end_term() } /* The response is lost, or the swap fails. */
    fi
  :: else
  fi
}

inline fence_copy() {
  choose(chosen, 1, ring_head);
  if
  :: IS_OPEN(chosen) && EXTENDS(ring_head, chosen) ->
#ifdef EMPTY_HEADS
    if
    :: last_head < HEADS -> create_head(chosen, epoch[chosen], true); chosen = last_head /* The copy's sequencer has appended it. */
    :: skip
    fi;
#endif
    TERM.head = chosen; TERM.answering_sets = 3; TERM.trusted_sets = 3; TERM.complete_sets = 3; TERM.exceeds_f = true;
    chosen = 0; claim_epoch(); decide_takeover()
  :: else -> end_term()
  fi
}

/* Rule O2. The operator vouches that at most f members are absent or stale. */
inline continue_without_bucket() {
  if
  :: TERM.head != 0 && HAS_ANSWERS(TERM.head) && IS_TOLERATED(MEMBERS(TERM.head) & ~mask) ->
    is_abandoned = true;
    excluded = excluded | MEMBERS(TERM.head) & ~mask;
    adopt_head(TERM.head); next_mode = DETACHING; append_head()
  :: else
  fi
}

inline start_term() {
  restart_with_stale_disks();
  TERM.bound = ALL_NODES;
  choose(i, 1, EPOCHS);
  TERM.term_epoch = i; i = 0;
  if
  :: TERM.term_epoch > ring_epoch -> claim_epoch(); TERM.phase = CLAIMED
  :: HAS_FAILOVERS -> fence_members()
  :: else -> end_term()
#ifdef MODES
  /* A copy of every machine, from before the ring was closed. */
  :: mode[ring_head] == LEAVING && !is_restored && TERM.term_epoch > ring_epoch -> fence_copy()
#endif
#ifdef OVERRIDE
  :: fence_members(); continue_without_bucket()
#endif
  fi
}

inline continue_fenced_term() {
  if
#ifdef FENCE_BEFORE_CLAIM
  :: TERM.term_epoch > ring_epoch -> claim_epoch(); decide_takeover()
#endif
  /* An asynchronous failover does not ask the bucket, and neither does an old release. */
  :: IS_FAILOVER && !NEEDS_PUT(TERM.head) -> adopt_head(TERM.head)
#ifdef TRUST_LEAVING_HEAD
  :: IS_FAILOVER && mode[TERM.head] == LEAVING -> adopt_head(TERM.head); TERM.phase = COMMITTED
#endif
#ifdef OLD_RELEASE_IGNORES_MODE
  :: IS_FAILOVER && last_head <= HEADS -> adopt_head(TERM.head); next_mode = ASYNCHRONOUS; append_head()
#endif
#ifdef SKIP_RING_AT_COLD_START
  :: HAS_DISK_QUORUM && !NEEDS_PUT(TERM.head) -> adopt_head(TERM.head)
#endif
#ifdef OVERRIDE
  :: is_abandoned && HAS_DISK_QUORUM && !NEEDS_PUT(TERM.head) -> adopt_head(TERM.head)
#endif
  :: else
  fi
}

inline lose_all_disks() {
  roll_back_disks(ALL_NODES);
  for (i : 0 .. TERMS - 1) { terms[i].bound = 0 }
  is_lost = true; with_memory = 0
}

#ifdef MIXED_RESTORE
#define MAX_RESTORED_HEAD last_head
#define IS_RESTORABLE(head) ((head) == 0 || (durable_heads & BIT(head)) != 0)
#else
#define MAX_RESTORED_HEAD ring_head
#define IS_RESTORABLE(head) EXTENDS(ring_head, head)
#endif

/* The ring returns to any head that has needed a PUT, or to none. */
inline restore_bucket() {
  choose(chosen, 0, MAX_RESTORED_HEAD);
  if
  :: IS_RESTORABLE(chosen) && (NEEDS_PUT(chosen) || chosen == 1) -> ring_head = chosen; ring_epoch = epoch[chosen]; is_restored = true
  :: else
  fi
}

#if TERMS > 1
inline clone_term() {
  terms[1].phase = COMMITTED; terms[1].term_epoch = TERM.term_epoch; terms[1].head = TERM.head;
  terms[1].expected_head = TERM.expected_head; terms[1].has_claim = TERM.has_claim; terms[1].bound = TERM.bound
}
#endif

#define HAS(mask, n) (((mask) >> (n)) & 1)
#define SORT_KEY(n) (tail[n] << 8 | promised[n] << 5 | HAS(stale, n) << 4 | \
  HAS(with_memory, n) << 3 | HAS(excluded, n) << 2 | HAS(terms[0].bound, n) << 1 | HAS(terms[TERMS - 1].bound, n))
#define ROLE(n) (2 * HAS(SET_0, n) + HAS(SET_1, n))
#define SWAP_BITS(mask) mask = mask ^ (HAS(mask, node) ^ HAS(mask, node + 1)) * (3 << node)
#define SWAP_ELEMENTS(array) chosen = array[node]; array[node] = array[node + 1]; array[node + 1] = chosen

/* Sorts the nodes that belong to the same write sets, because they are interchangeable. */
inline sort_nodes() {
  node = 0;
  do
  :: node == NODES - 1 -> break
  :: node < NODES - 1 && ROLE(node) == ROLE(node + 1) && SORT_KEY(node) > SORT_KEY(node + 1) ->
    SWAP_ELEMENTS(tail); SWAP_ELEMENTS(promised); SWAP_BITS(stale); SWAP_BITS(with_memory); SWAP_BITS(excluded);
    for (i : 0 .. TERMS - 1) { SWAP_BITS(terms[i].bound) }
    node = 0
  :: else -> node++
  od
}

active proctype cluster() {
  d_step {
    ancestors[1] = BIT(1);
#ifdef EMPTY_HEADS
    last_entry[1] = 1;
#endif
#ifdef START_ASYNCHRONOUS
    mode[1] = ASYNCHRONOUS;
#endif
    for (i : 0 .. NODES - 1) { tail[i] = (SET_0 & BIT(i) -> 1 : 0) }
    terms[0].phase = COMMITTED; terms[0].head = 1; terms[0].expected_head = 1; terms[0].bound = ALL_NODES;
    i = 0
  }
  do
  :: atomic {
      if
      :: choose(term, 0, TERMS - 1);
        if
        :: TERM.phase == UNUSED && last_head <= HEADS && (term == 0 || terms[0].phase != UNUSED) -> start_term()
        :: TERM.phase != UNUSED -> d_step { end_term() }
        :: TERM.phase == CLAIMED ->
          fence_members();
          if
          :: TERM.phase == FENCED -> decide_takeover()
          :: else
          fi
        :: TERM.phase == FENCED -> continue_fenced_term()
        :: (TERM.phase == ADOPTED || TERM.phase == COMMITTED) && last_head <= HEADS -> select_mode(); append_head()
        :: TERM.phase == DURABLE && NEEDS_PUT(TERM.head) -> put_head()
        :: TERM.phase == DURABLE && !NEEDS_PUT(TERM.head) -> d_step { sign_head() }
#ifdef RECORD_PLANNED_STOP
        :: TERM.phase == COMMITTED && !NEEDS_PUT(TERM.head) && stop_head == 0 -> stop_head = TERM.head; ring_head = TERM.head; ring_epoch = TERM.term_epoch
#endif
#ifdef PUT_BEFORE_FSYNC
        :: TERM.phase == COMMITTED && last_head <= HEADS ->
          create_head(TERM.head, TERM.term_epoch, false);
          TERM.head = last_head; TERM.phase = DURABLE
#endif
#if defined(MEMORY) && TERMS > 1
        :: term == 0 && TERM.phase == COMMITTED && IS_OPEN(TERM.head) && terms[1].phase == UNUSED -> d_step { clone_term() }
#endif
        :: else
        fi
#ifdef MEMORY
      :: IS_PROTECTED -> choose(node, 0, NODES - 1); d_step { roll_back_disks(BIT(node)); with_memory = with_memory | BIT(node) }
#endif
#if SET_0 != SET_1
      /* A former member stores the committed head, and is then ready. */
      :: (stale & ~MEMBERS(signed_head)) != 0 && !is_lost ->
        choose(node, 0, NODES - 1);
        if
        :: stale & ~MEMBERS(signed_head) & BIT(node) -> tail[node] = signed_head; stale = stale & ~BIT(node); with_memory = with_memory & stale
        :: else
        fi
#endif
#ifdef TOTAL_LOSS
      :: d_step { lose_all_disks() }
#endif
#ifdef BUCKET_RESTORE
      :: IS_TOLERATED(0) -> restore_bucket()
#endif
      fi;
      d_step {
        sort_nodes();
        term = 0; node = 0; mask = 0; admitting = 0; max_reported_head = 0; chosen = 0; next_mode = 0; i = 0;
        is_ring_behind = false; is_next_empty = false
      }
    }
  od
}
