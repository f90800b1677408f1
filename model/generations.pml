/*
 * Cold starts of three members that claim generations from a mirror.
 *
 * A head is only its generation's ID. IDs increase, and serve as nonces and epochs. The mirror
 * records no checkpoint, which is the worst case. One disk per cluster may be stale.
 *
 * With CLUSTERS=2, the disks are copied at any time, and each generation that signs must descend
 * from all that have signed. SKIP_CLAIM, which only reads the mirror, must violate that.
 * With CLUSTERS=1, no cold start may be refused, although the mirror may execute a claim at any later time.
 * CLAIM_MINORITY and REPLACE_INTERRUPTED each skip the replication of an interrupted generation, and must violate that.
 */

#define BIT(n) (1 << (n))
#define IS_MAJORITY(mask) ((mask) == 3 || (mask) >= 5)
#define HEAD(m) stored[3 * cluster + (m)]
#define MAX(x, y) ((x) > (y) -> (x) : (y))
#define SUCCEEDS_RECORD(g) ((g) == recorded || number[g] > number[recorded])

byte stored[3 * CLUSTERS], proposed[CLUSTERS], accepted[CLUSTERS], stale[CLUSTERS];
bool is_inherited[CLUSTERS];
/* ancestors, signers and delayed_claims are bit masks of IDs. */
byte number[COLD_STARTS + 1], ancestors[COLD_STARTS + 1], signers, delayed_claims;
byte last_id, recorded, last_cluster;
/* These are zero between steps. */
byte cluster, member, id;

inline cut_power() {
  delayed_claims = delayed_claims | (IS_MAJORITY(accepted[cluster]) -> BIT(proposed[cluster]) : 0);
  proposed[cluster] = 0; accepted[cluster] = 0; is_inherited[cluster] = false
}

inline propose_child_of(parent) {
  last_id++;
  number[last_id] = number[recorded] + 1;
  ancestors[last_id] = ancestors[parent] | BIT(last_id);
  proposed[cluster] = last_id; accepted[cluster] = 0; is_inherited[cluster] = false
}

inline run_cold_start() {
  cut_power();
  id = MAX(HEAD(0), MAX(HEAD(1), HEAD(2)));
  if
  :: id == recorded -> propose_child_of(id)
  :: number[id] > number[recorded] ->
#if defined(CLAIM_MINORITY)
    recorded = id; propose_child_of(id)
#elif defined(REPLACE_INTERRUPTED)
    recorded = ((HEAD(0) == id) + (HEAD(1) == id) + (HEAD(2) == id) >= 2 -> id : recorded); propose_child_of(id)
#else
    proposed[cluster] = id; is_inherited[cluster] = true
#endif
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
      :: IS_MAJORITY(accepted[cluster]) && SUCCEEDS_RECORD(proposed[cluster]) ->
        if
        :: !is_inherited[cluster] -> claim_and_sign()
        :: is_inherited[cluster] && last_id < COLD_STARTS -> recorded = proposed[cluster]; propose_child_of(recorded)
        :: else
        fi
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
