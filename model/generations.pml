/*
 * Cold starts of three members that claim generations from a mirror.
 *
 * A head is only its generation's ID. IDs increase, and serve as nonces and epochs. The mirror
 * records no checkpoint, which is the worst case. One disk per cluster may be stale.
 *
 * With CLUSTERS=2, the disks are copied at any time, and each generation that signs must descend
 * from all that have signed. SKIP_CLAIM, which only reads the mirror, must violate that.
 * With CLUSTERS=1, no cold start may be refused. CLAIM_MINORITY must violate that, and so does
 * DELAYED_CLAIM, which lets the mirror execute a request after a later cold start has read the record.
 */

#define BIT(n) (1 << (n))
#define IS_MAJORITY(mask) ((mask) == 3 || (mask) >= 5)
#define HEAD(m) stored[3 * cluster + (m)]
#define MAX(x, y) ((x) > (y) -> (x) : (y))
#define SUCCEEDS_RECORD(g) ((g) == recorded || number[g] > number[recorded])

#ifdef CLAIM_MINORITY
#define MIN_HOLDERS 1
#else
#define MIN_HOLDERS 2
#endif

byte stored[3 * CLUSTERS], proposed[CLUSTERS], accepted[CLUSTERS], stale[CLUSTERS];
/* ancestors, signers and delayed_claims are bit masks of IDs. */
byte number[COLD_STARTS + 1], ancestors[COLD_STARTS + 1], signers, delayed_claims;
byte last_id, recorded, last_cluster;
/* These are zero between steps. */
byte cluster, member, id;

inline cut_power() {
#ifdef DELAYED_CLAIM
  delayed_claims = delayed_claims | (IS_MAJORITY(accepted[cluster]) -> BIT(proposed[cluster]) : 0);
#endif
  proposed[cluster] = 0; accepted[cluster] = 0
}

inline run_cold_start() {
  cut_power();
  id = MAX(HEAD(0), MAX(HEAD(1), HEAD(2)));
  if
  :: SUCCEEDS_RECORD(id) ->
    /* An interrupted claim is completed first. */
    recorded = ((HEAD(0) == id) + (HEAD(1) == id) + (HEAD(2) == id) >= MIN_HOLDERS -> id : recorded);
    last_id++;
    number[last_id] = number[recorded] + 1;
    ancestors[last_id] = ancestors[id] | BIT(last_id);
    proposed[cluster] = last_id
  :: else -> assert(last_cluster > 0)
  fi
}

inline claim_and_sign() {
#ifndef SKIP_CLAIM
  recorded = proposed[cluster];
#endif
  assert((signers & ancestors[proposed[cluster]]) == signers);
  signers = signers | BIT(proposed[cluster])
}

active proctype clusters() {
  do
  :: atomic {
      select(cluster : 0 .. last_cluster);
      select(member : 0 .. 2);
      if
      :: last_id < COLD_STARTS -> run_cold_start()
      :: proposed[cluster] ->
        HEAD(member) = proposed[cluster];
        accepted[cluster] = accepted[cluster] | BIT(member);
        stale[cluster] = stale[cluster] & ~BIT(member)
      :: IS_MAJORITY(accepted[cluster]) && SUCCEEDS_RECORD(proposed[cluster]) -> claim_and_sign()
      :: (stale[cluster] & ~BIT(member)) == 0 ->
        cut_power(); HEAD(member) = 0; stale[cluster] = BIT(member)
      :: delayed_claims ->
        select(id : 1 .. last_id);
        recorded = ((delayed_claims & BIT(id)) && SUCCEEDS_RECORD(id) -> id : recorded)
#if CLUSTERS == 2
      :: last_cluster == 0 ->
        last_cluster = 1; stored[3] = stored[0]; stored[4] = stored[1]; stored[5] = stored[2]; stale[1] = stale[0]
#endif
      :: else
      fi;
      cluster = 0; member = 0; id = 0
    }
  od
}
