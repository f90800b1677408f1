/*
 * The ring of journal/mirror-commits.md (rules R1 to R7), request by request. It is package internal/commit/ring.
 *
 * A writer is one term. Nothing else fences it, which covers any state of the disks and the lock,
 * copies of the cluster, and `recover --from-mirror` beside a running one. The bucket is intact. It executes a
 * request at any later time or never, and may lose the response. Each object adds one entry.
 *
 * Bounds: WRITERS (at most 3), SLOTS, DEPTH (PUTs in flight), and OBJECTS after the initial ones.
 * EXTENTS adds what each object holds, and the covered size in its header.
 * GAPS, with EXTENTS, starts with an entry that neither the tiles nor an object holds.
 * GENERATIONS starts with a closed ring. It adds the generation record, heads that open and close the ring, and an asynchronous
 * copy of the cluster that does not read the ring.
 * REBUILD makes writer 1 a rebuild, writer 2 a later term on the new machines, and writer 3 one on the former machines.
 * Each other macro that the model tests removes one rule, or, if it begins with REACH_, asserts that a state is unreachable.
 */

#include "mirror_common.h"

#define LAST_NUMBER (SLOTS - 1 + OBJECTS)
/* An object is its own entity tag. Writer 0 has created the keys. */
#define OBJECT(number, author) (4 * (number) + (author))
#define NUMBER(object) ((object) / 4)
#define AUTHOR(object) ((object) % 4)
#define SLOT(number) slot[(number) % SLOTS]
#define TAG(number) tag[SLOTS * (writer - 1) + (number) % SLOTS]
#define PARENT(object) (NUMBER(object) == NUMBER(claim_parent[AUTHOR(object)]) + 1 -> claim_parent[AUTHOR(object)] : (object) - 4)
#define HAS_CHILD(object) (NUMBER(SLOT(NUMBER(object) + 1)) == NUMBER(object) + 1 && PARENT(SLOT(NUMBER(object) + 1)) == (object))
#define TIMESTAMP(object) (NUMBER(object) + clock_offset[AUTHOR(object)])
#define CLAIM_NUMBER (NUMBER(claim_parent[writer]) + 1)
#define LAST_SENT (sent[writer] < CLAIM_NUMBER -> claim_parent[writer] : OBJECT(sent[writer], writer))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define PENDING_BIT(number) (1 << ((number) - confirmed[writer] - 1))

/* A claim and a first head carry the uncovered entries of the object that they replace. */
#define IS_CARRYING(number) ((number) <= CLAIM_NUMBER + 1)

#ifdef BLOCK_TAKEOVER
#define CAN_CLAIM(number) ((number) <= tiled_number + SLOTS)
#else
#define CAN_CLAIM(number) true
#endif

/* An object that may become an orphan replaces only what the last confirmed header records as covered. */
#if defined(REUSE_UNCOVERED_SLOT)
#define IS_REUSABLE(number) true
#elif defined(GAPS)
/* An incomplete bucket does not wait for the tiles. */
#define IS_REUSABLE(number) ((tiled_number < unlisted_number[LAST_SENT] || (number) <= SLOTS + tiled_number) && \
  (sent[writer] == confirmed[writer] || (number) <= SLOTS + unlisted_number[OBJECT(confirmed[writer], writer)]))
#elif defined(EXTENTS) && !defined(PIPELINE_OVER_EXTENT)
#define IS_REUSABLE(number) ((number) <= SLOTS + (sent[writer] == confirmed[writer] -> tiled_number : covered_number[OBJECT(confirmed[writer], writer)]))
#else
#define IS_REUSABLE(number) ((number) <= SLOTS + tiled_number)
#endif

#define IS_COMPLETE(object) (covered_number[object] >= unlisted_number[object])

#define COPY_GENERATION (WRITERS + 1)
#define IS_OPEN(object) (open_generation[object] != 0)

/* A term opens the ring only with its own generation, and sends nothing after a head that closes it. */
#if !defined(GENERATIONS)
#define MAY_SEND_HEAD true
#elif defined(OPEN_BEFORE_GENERATION) || defined(OPEN_WITHOUT_GENERATION)
#define MAY_SEND_HEAD (IS_OPEN(LAST_SENT) || sent[writer] == CLAIM_NUMBER)
#else
#define MAY_SEND_HEAD (IS_OPEN(LAST_SENT) || sent[writer] == CLAIM_NUMBER && has_generation[writer])
#endif

/* It claims a generation only while its last confirmed object shows a closed ring. */
#if defined(GENERATION_BEFORE_CLOSING)
#define MAY_CLAIM_GENERATION (confirmed[writer] >= CLAIM_NUMBER && !IS_OPEN(LAST_SENT))
#elif defined(GENERATION_BEFORE_CLAIM)
#define MAY_CLAIM_GENERATION (!IS_OPEN(LAST_SENT) && (sent[writer] == CLAIM_NUMBER || sent[writer] == confirmed[writer]))
#else
#define MAY_CLAIM_GENERATION (confirmed[writer] >= CLAIM_NUMBER && !IS_OPEN(OBJECT(confirmed[writer], writer)))
#endif

/* The former machines do not claim after a head that records the rebuild. */
#if !defined(REBUILD) || defined(IGNORE_REBUILD_COUNTER)
#define FOLLOWS_REBUILD true
#else
#define FOLLOWS_REBUILD (writer != 3 || !has_rebuild_counter[claim_parent[writer]])
#endif

#ifdef PIPELINE_CLAIM
#define WINDOW DEPTH
#else
#define WINDOW (confirmed[writer] < CLAIM_NUMBER -> 1 : DEPTH)
#endif

#ifdef KEEP_ORPHANS
#define IS_REPLACEABLE(number) (NUMBER(SLOT(number)) < (number))
#else
#define IS_REPLACEABLE(number) (NUMBER(SLOT(number)) <= (number))
#endif

mtype = { UNUSED, SEARCHING, WRITING };

byte slot[SLOTS], tiled_number = SLOTS - 1;
bool is_halted;
/* While a writer searches, its claim_parent is the last object of the chain that it has read. */
mtype phase[WRITERS + 1] = UNUSED;
byte claim_parent[WRITERS + 1], clock_offset[WRITERS + 1], tag[SLOTS * WRITERS];
/* The numbers in (confirmed, sent] are pending, and acknowledged is a bit mask of them. */
byte confirmed[WRITERS + 1], sent[WRITERS + 1], acknowledged[WRITERS + 1];
/* The object of the largest tree that was signed. */
byte signed_object = OBJECT(SLOTS - 1, 0);
/* The last object that a writer has confirmed, or has reached by following children. */
byte found_object = OBJECT(SLOTS - 1, 0);
#ifdef EXTENTS
/* An object holds the entries from first_entry on whose numbers belong to its slot. */
byte first_entry[SLOTS], covered_number[OBJECT(LAST_NUMBER + 1, 0)];
#endif
#ifdef GAPS
/* A header lists the entries after its unlisted_number. */
byte unlisted_number[OBJECT(LAST_NUMBER + 1, 0)];
bool is_reported_complete;
#endif
#ifdef GENERATIONS
/* A generation is its writer. open_generation is that of a synchronous head, or else zero. */
byte recorded_generation, tail_generation[WRITERS + 1], open_generation[OBJECT(LAST_NUMBER + 1, 0)];
bool has_generation[WRITERS + 1], has_signed_synchronously;
#endif
#ifdef REBUILD
bool has_rebuild_counter[OBJECT(LAST_NUMBER + 1, 0)];
#endif
/* These are zero between steps. */
byte writer, number, object, i;

inline find_ancestor(descendant, ancestor_number) {
  object = descendant;
  do
  :: NUMBER(object) > ancestor_number -> object = PARENT(object)
  :: else -> break
  od
}

inline sign(signed, timestamp) {
  if
  :: NUMBER(signed) > NUMBER(signed_object) ->
    find_ancestor(signed, NUMBER(signed_object));
    CHECK(NO_FORK, object == signed_object);
    CHECK(TIMESTAMPS_INCREASE, timestamp > TIMESTAMP(signed_object));
    signed_object = signed
  :: else ->
    find_ancestor(signed_object, NUMBER(signed));
    CHECK(NO_FORK, object == signed);
    CHECK(TIMESTAMPS_INCREASE, object == signed_object || timestamp < TIMESTAMP(signed_object))
  fi
}

inline record_found_object(found) {
  found_object = (NUMBER(found) > NUMBER(found_object) -> found : found_object)
}

/* The next three fill in the header of LAST_SENT, whose parent is object. */
inline list_extents() {
#ifdef TRUST_OUTDATED_SIZE
  if
  :: covered_number[LAST_SENT] = SLOTS - 2 /* The process has read the bucket in an earlier term. */
  :: skip
  fi;
#endif
  unlisted_number[LAST_SENT] = MAX(unlisted_number[object], covered_number[LAST_SENT]);
#ifndef KEEP_EXTENTS_AFTER_GAP
  if
  :: sent[writer] > CLAIM_NUMBER && !IS_COMPLETE(LAST_SENT) -> unlisted_number[LAST_SENT] = MAX(unlisted_number[object], sent[writer] - (SLOTS + 1) / 2)
  :: else
  fi
#endif
}

inline select_mode() {
  if
  :: sent[writer] != CLAIM_NUMBER + 1 || IS_OPEN(object) -> open_generation[LAST_SENT] = open_generation[object]
  :: sent[writer] == CLAIM_NUMBER + 1 -> open_generation[LAST_SENT] = (IS_OPEN(object) -> 0 : writer)
  fi
}

inline record_rebuild() {
  has_rebuild_counter[LAST_SENT] = has_rebuild_counter[object] || writer == 1 && sent[writer] > CLAIM_NUMBER;
#ifdef DROP_REBUILD_COUNTER
  has_rebuild_counter[LAST_SENT] = has_rebuild_counter[LAST_SENT] && (writer == 1 || sent[writer] == CLAIM_NUMBER);
#endif
  /* No object of the former machines follows a head of the rebuild. */
  do
  :: AUTHOR(object) != 0 ->
    CHECK(CAN_RESUME, writer != 3 || AUTHOR(object) != 1 || PARENT(object) == claim_parent[1]);
    object = PARENT(object)
  :: else -> break
  od
}

inline send_object(sent_number) {
  object = LAST_SENT;
  sent[writer] = sent_number;
#ifdef EXTENTS
  covered_number[LAST_SENT] = tiled_number;
#endif
#ifdef GAPS
  list_extents();
#endif
#ifdef GENERATIONS
  select_mode();
#endif
#ifdef REBUILD
  record_rebuild();
#endif
  skip
}

inline store_entries() {
#ifdef EXTENTS
  i = number;
#ifndef SKIP_CARRY
  i = (IS_CARRYING(number) && covered_number[SLOT(number)] < number -> covered_number[SLOT(number)] + 1 : number);
#endif
  first_entry[number % SLOTS] = (i > first_entry[number % SLOTS] -> i : first_entry[number % SLOTS])
#else
  skip
#endif
}

inline list_tags() {
  for (i : 0 .. SLOTS - 1) { TAG(i) = slot[i] }
}

/* The search begins at any object that some writer has confirmed or found. */
inline start_search() {
  choose(number, SLOTS - 1, NUMBER(found_object));
  d_step {
    list_tags();
    find_ancestor(found_object, number);
#ifdef TRUST_HIGHEST_NUMBER
    for (i : 0 .. SLOTS - 1) { object = (slot[i] > object -> slot[i] : object) }
#endif
    claim_parent[writer] = object;
#ifdef GENERATIONS
    /* The disks have every interrupted generation of their own cluster. */
    tail_generation[writer] = (recorded_generation == COPY_GENERATION -> 0 : recorded_generation);
#endif
    phase[writer] = SEARCHING
  }
}

inline read_next_slot() {
  number = CLAIM_NUMBER;
  if
  :: HAS_CHILD(claim_parent[writer]) -> claim_parent[writer] = SLOT(number); record_found_object(SLOT(number))
  :: !HAS_CHILD(claim_parent[writer]) && IS_REPLACEABLE(number) && CAN_CLAIM(number) && FOLLOWS_REBUILD && number <= LAST_NUMBER ->
#ifdef REACH_ORPHAN_REPLACEMENT
    CHECK(UNREACHABLE, NUMBER(SLOT(number)) != number);
#endif
    TAG(number) = SLOT(number);
    confirmed[writer] = number - 1; send_object(number); phase[writer] = WRITING;
#ifndef IGNORE_PARENT_TIMESTAMP
    clock_offset[writer] = clock_offset[AUTHOR(claim_parent[writer])];
#endif
    if
    :: writer == 1 -> clock_offset[writer] = LAST_NUMBER /* Its clock is ahead. */
    :: else
    fi
  :: else
  fi
}

inline execute_put() {
  if
  :: SLOT(number) == TAG(number) ->
    SLOT(number) = OBJECT(number, writer);
    store_entries();
    if
    :: acknowledged[writer] = acknowledged[writer] | PENDING_BIT(number)
    :: skip /* The response is lost. */
    fi
#ifdef DELETE_OBJECTS
  :: number <= tiled_number -> acknowledged[writer] = acknowledged[writer] | PENDING_BIT(number) /* The key is free again. */
#endif
  fi
}

/* After another writer's object, a term sends nothing more. That needs no step, because any term may stop. */
inline resolve_put() {
  if
  :: SLOT(number) == OBJECT(number, writer) -> acknowledged[writer] = acknowledged[writer] | PENDING_BIT(number)
  :: SLOT(number) != OBJECT(number, writer) && SLOT(number) != TAG(number) ->
#if defined(HALT_ON_COLLISION)
    is_halted = true
#elif defined(RETRY_WITH_NEW_TAG)
    TAG(number) = SLOT(number)
#elif defined(COMPARE_ONLY_NUMBER)
    acknowledged[writer] = acknowledged[writer] | (NUMBER(SLOT(number)) == number -> PENDING_BIT(number) : 0)
#else
    skip
#endif
  fi
}

inline confirm_next_object() {
  confirmed[writer]++;
  acknowledged[writer] = acknowledged[writer] >> 1;
  TAG(confirmed[writer]) = OBJECT(confirmed[writer], writer);
  record_found_object(TAG(confirmed[writer]));
  sign(OBJECT(confirmed[writer], writer), TIMESTAMP(OBJECT(confirmed[writer], writer)));
#ifdef GAPS
  is_reported_complete = is_reported_complete || IS_COMPLETE(TAG(confirmed[writer]));
#ifdef REPORT_UNRECORDED_COMPLETION
  is_reported_complete = is_reported_complete || tiled_number >= unlisted_number[TAG(confirmed[writer])];
#endif
#ifdef REACH_COMPLETION_AFTER_LAP
  CHECK(UNREACHABLE, !IS_COMPLETE(TAG(confirmed[writer])) || confirmed[writer] <= 2 * SLOTS || covered_number[PARENT(TAG(confirmed[writer]))] >= SLOTS - 1);
#endif
#endif
#ifdef GENERATIONS
#ifdef OPEN_WITHOUT_GENERATION
  has_generation[writer] = true;
#endif
  has_signed_synchronously = has_signed_synchronously ||
    confirmed[writer] > CLAIM_NUMBER && (IS_OPEN(claim_parent[writer]) || has_generation[writer]);
#ifdef REACH_SECOND_ENTRY
  CHECK(UNREACHABLE, open_generation[TAG(confirmed[writer])] != 3 || tail_generation[3] != 2 || !IS_OPEN(claim_parent[2]));
#endif
#endif
#ifdef LIST_AFTER_CLAIM
  if
  :: confirmed[writer] == CLAIM_NUMBER -> list_tags()
  :: else
  fi;
#endif
#ifdef REACH_LAST_OBJECT
  CHECK(UNREACHABLE, signed_object != OBJECT(LAST_NUMBER, WRITERS) || AUTHOR(claim_parent[writer]) != WRITERS - 1);
#endif
}

/* The tiles and the chain hold all that was signed, and a new writer that runs alone can claim, given the tiles of all that was signed. */
inline check_bucket() {
  find_ancestor(found_object, NUMBER(found_object) + DEPTH - SLOTS);
  do
  :: HAS_CHILD(object) -> object = SLOT(NUMBER(object) + 1)
  :: else -> break
  od;
  CHECK(CAN_RESUME, !is_halted && (IS_REPLACEABLE(NUMBER(object) + 1) || NUMBER(object) < NUMBER(signed_object)));
  CHECK(CAN_RESUME, NUMBER(object) >= NUMBER(found_object) && CAN_CLAIM(NUMBER(object) + 1 + tiled_number - NUMBER(signed_object)));
#if defined(GAPS)
  for (i : unlisted_number[object] + 1 .. NUMBER(object)) { CHECK(NO_LOST_RECEIPT, first_entry[i % SLOTS] <= i) }
  CHECK(NO_LOST_RECEIPT, !is_reported_complete || IS_COMPLETE(object));
#elif defined(EXTENTS)
  for (i : SLOTS .. NUMBER(object)) { CHECK(NO_LOST_RECEIPT, i <= covered_number[object] || first_entry[i % SLOTS] <= i) }
#endif
#ifdef GENERATIONS
  /* The copy signs once it has its generation. A term that resumes from an open ring claims none, so the record must be that of the ring. */
  CHECK(NO_FORK, !has_signed_synchronously || recorded_generation != COPY_GENERATION);
  CHECK(CAN_RESUME, !IS_OPEN(object) || open_generation[object] == recorded_generation);
#endif
  number = object;
  find_ancestor(number, NUMBER(signed_object));
  CHECK(NO_LOST_RECEIPT, object == signed_object)
}

active proctype writers() {
  d_step {
    for (i : 0 .. SLOTS - 1) { slot[i] = OBJECT(i, 0) }
#ifdef GAPS
    tiled_number--;
    unlisted_number[signed_object] = SLOTS - 1;
#endif
    i = 0
  }
  do
  :: atomic {
      choose(writer, 1, WRITERS);
      if
      :: phase[writer] == UNUSED && (writer == 1 || phase[writer - 1] != UNUSED) -> start_search()
      :: phase[writer] == SEARCHING -> read_next_slot()
      :: phase[writer] == WRITING && sent[writer] < LAST_NUMBER && sent[writer] < confirmed[writer] + WINDOW && MAY_SEND_HEAD &&
         (IS_CARRYING(sent[writer] + 1) || IS_REUSABLE(sent[writer] + 1)) ->
        send_object(sent[writer] + 1)
      :: sent[writer] > confirmed[writer] ->
        choose(number, confirmed[writer] + 1, sent[writer]);
        if
        :: execute_put()
        :: resolve_put()
        :: else
        fi
      :: acknowledged[writer] & 1 -> d_step { confirm_next_object() }
      :: writer == 1 && tiled_number < NUMBER(signed_object) -> tiled_number++
#ifdef GENERATIONS
      :: phase[writer] == WRITING && MAY_CLAIM_GENERATION && recorded_generation == tail_generation[writer] ->
        recorded_generation = writer; has_generation[writer] = true
      :: writer == 1 && recorded_generation == 0 -> recorded_generation = COPY_GENERATION
#endif
#ifdef SIGN_OUT_OF_ORDER
      :: acknowledged[writer] & 2 -> sign(OBJECT(sent[writer], writer), TIMESTAMP(OBJECT(sent[writer], writer)))
#endif
#ifdef SIGN_WITHOUT_PUT
      :: confirmed[writer] >= CLAIM_NUMBER -> sign(OBJECT(confirmed[writer], writer), 255)
#endif
      :: else
      fi;
      d_step { check_bucket(); writer = 0; number = 0; object = 0; i = 0 }
    }
  od
}
