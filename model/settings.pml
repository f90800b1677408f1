/*
 * Configuration drift among three members.
 *
 * An operator distributes revisions 1 to LAST_REVISION, one file at a time. Any file may be restored
 * to an earlier revision. One file at a time may have wrong values, with any revision.
 *
 * The settings in force must never have wrong values, and their revision must never decrease.
 * USE_OWN_FILE and IGNORE_REVISION each remove one rule, and must violate that.
 */

#define LAST_REVISION 3
#define NO_MEMBER 3
#define SUPPORTS(m) (((m) == drifted) == (member == drifted) && file_revision[m] >= file_revision[member])

byte file_revision[3], distributed_revision, applied_revision, drifted = NO_MEMBER;
/* These are zero between steps. */
byte member, revision;

inline select_settings() {
  if
#ifndef USE_OWN_FILE
  :: SUPPORTS(0) + SUPPORTS(1) + SUPPORTS(2) < 2
#endif
#ifndef IGNORE_REVISION
  :: file_revision[member] < applied_revision
#endif
  :: else ->
    assert(member != drifted && file_revision[member] >= applied_revision);
    applied_revision = file_revision[member]
  fi
}

active proctype cluster() {
  do
  :: atomic {
      select(member : 0 .. 2);
      if
      :: distributed_revision < LAST_REVISION -> distributed_revision++
      :: select(revision : 0 .. distributed_revision);
        file_revision[member] = revision;
        drifted = (drifted == member -> NO_MEMBER : drifted)
      :: drifted == NO_MEMBER ->
        select(revision : 0 .. LAST_REVISION);
        file_revision[member] = revision;
        drifted = member
      :: true -> select_settings() /* Without a guard, its else would belong to this selection. */
      fi;
      member = 0; revision = 0
    }
  od
}
