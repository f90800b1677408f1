#!/usr/bin/env bash
# Checks the models in model/ exhaustively. Needs spin and a C compiler.
# Usage: check-model.sh [--large] [MODEL]
# --large runs only the larger configurations, which CI omits.
set -euo pipefail
model_directory=$(realpath "$(dirname "$0")/../model")
is_large=false
max_job_count=$(($(nproc) < 12 ? $(nproc) : 12))
if [ "${1:-}" = --large ]; then
  is_large=true max_job_count=2
  shift
fi
selected_model=${1:-}
build_directory=$(mktemp -d)
trap 'rm -rf "$build_directory"' EXIT
failure_file=$build_directory/failures

# run_verifier MODEL EXPECTED_VIOLATION_COUNT DEFINITION...
run_verifier() {
  local model=$1 expected=$2
  shift 2
  cd "$(mktemp -d -p "$build_directory")" &&
    spin "${@/#/-D}" -a "$model_directory/$model.pml" &&
    cc -O$((2 - expected)) -w -DSAFETY -DMEMLIM=12000 -o verifier pan.c &&
    ./verifier -E -n -w24 -m10000000 >output || return
  echo "$model $*: $(grep -oP '[\d.e+]+ states, stored|errors: \d+|elapsed time .*' output | xargs)"
  grep -q "errors: $expected" output || return
  if [ "$expected" = 0 ]; then
    ! grep -E 'not completed|too small' output
  else
    grep -qP 'assertion violated(?! - invalid array index)' output
  fi
}

# check_model starts run_verifier with the same arguments in the background.
check_model() {
  [ "${selected_model:-$1}" = "$1" ] || return 0
  while [ "$(jobs -rp | wc -l)" -ge "$max_job_count" ]; do wait -n || true; done
  (run_verifier "$@" || echo "FAILED: $*" >>"$failure_file") &
}

# check_violation MODEL PROPERTY DEFINITION... requires a violation of PROPERTY.
check_violation() {
  check_model "$1" 1 "${@:3}" "PROPERTY=$2"
}

report_failures() {
  wait
  if [ -e "$failure_file" ]; then
    cat "$failure_file" >&2
    return 1
  fi
}

if "$is_large"; then
  bounds=(NODES=3 HEADS=3 EPOCHS=2 TERMS=2)
  check_model mirror_takeover 0 "${bounds[@]}" OVERRIDE
  check_model mirror_takeover 0 "${bounds[@]}" MODES
  check_model mirror_takeover 0 "${bounds[@]}" MODES START_ASYNCHRONOUS
  check_model mirror_takeover 0 "${bounds[@]}" BUCKET_RESTORE MIXED_RESTORE
  check_model mirror_takeover 0 NODES=3 HEADS=3 EPOCHS=1 TERMS=2 MEMORY
  check_model mirror_takeover 0 NODES=3 HEADS=4 EPOCHS=3 TERMS=1 MODES
  check_model mirror_takeover 0 NODES=3 HEADS=4 EPOCHS=2 TERMS=1 MODES BUCKET_RESTORE OVERRIDE
  check_model mirror_takeover 0 NODES=3 HEADS=4 EPOCHS=2 TERMS=1 SET_0=7 SET_1=3 MODES
  check_model mirror_takeover 0 NODES=3 HEADS=3 EPOCHS=2 TERMS=1 SET_0=3 SET_1=7 BUCKET_RESTORE
  check_model mirror_takeover 0 NODES=4 HEADS=4 EPOCHS=1 TERMS=1 SET_0=7 SET_1=14 MODES
  check_model mirror_takeover 0 NODES=6 HEADS=2 EPOCHS=1 TERMS=1 SET_0=31 SET_1=62 BUCKET_RESTORE
  check_model mirror_takeover 0 NODES=5 HEADS=3 EPOCHS=1 TERMS=1 MODES OVERRIDE
  check_model mirror_takeover 0 NODES=3 HEADS=4 EPOCHS=2 TERMS=1 MODES EMPTY_HEADS
  check_model mirror_takeover 0 NODES=3 HEADS=3 EPOCHS=2 TERMS=1 MODES BUCKET_RESTORE OVERRIDE EMPTY_HEADS
  check_model mirror_takeover 0 NODES=3 HEADS=3 EPOCHS=2 TERMS=1 MODES BUCKET_RESTORE OVERRIDE MIXED_RESTORE
  check_model mirror_takeover 0 NODES=3 HEADS=3 EPOCHS=2 TERMS=1 SET_0=7 SET_1=3 BUCKET_RESTORE EMPTY_HEADS
  check_model mirror_takeover 0 NODES=3 HEADS=3 EPOCHS=1 TERMS=2 BUCKET_RESTORE EMPTY_HEADS
  check_model mirror_takeover 0 NODES=3 HEADS=2 EPOCHS=1 TERMS=2 MEMORY EMPTY_HEADS
  check_model mirror_ring 0 WRITERS=3 SLOTS=4 DEPTH=3 OBJECTS=6
  check_model mirror_ring 0 WRITERS=3 SLOTS=3 DEPTH=2 OBJECTS=5 EXTENTS
  check_violation mirror_takeover NO_FORK "${bounds[@]}" OVERRIDE IGNORE_LATE_REPORT FENCE_BEFORE_CLAIM
  check_violation mirror_takeover NO_FORK "${bounds[@]}" OVERRIDE RESUME_DETACHING
  check_violation mirror_takeover NO_FORK NODES=3 HEADS=2 EPOCHS=2 TERMS=2 BUCKET_RESTORE FENCE_BEFORE_CLAIM
  check_violation mirror_takeover NO_FORK NODES=3 HEADS=5 EPOCHS=2 TERMS=1 MODES EMPTY_HEADS IGNORE_RING_IF_BEHIND
  report_failures
  exit
fi

check_model protocol 1 MEMBERS=3 SEQUENCERS=2 RESTARTS=1 TRUST_DISK
check_model protocol 1 MEMBERS=3 SEQUENCERS=2 RESTARTS=1 SINGLE_FENCE
check_model protocol 0 MEMBERS=3 SEQUENCERS=2 RESTARTS=4
check_model protocol 0 MEMBERS=4 SEQUENCERS=2 RESTARTS=2
check_model protocol 0 MEMBERS=3 SEQUENCERS=3 RESTARTS=1

shrinking=(NODES=3 SET_0=7 SET_1=3 SET_2=5)
moving=(NODES=4 SET_0=7 SET_1=14 SET_2=12)
check_model succession 1 "${shrinking[@]}" RECOVER_ALONE
check_model succession 1 "${shrinking[@]}" TRUST_EMPTY_LOCK
check_model succession 1 "${shrinking[@]}" PAST_F IGNORE_EVIDENCE
check_model succession 1 NODES=3 SET_0=7 SET_1=1 SET_2=7
check_model succession 1 "${shrinking[@]}" IMPORT IMPORT_ON_MAJORITY
check_model succession 1 "${shrinking[@]}" IMPORT SKIP_CONFIRMATION
check_model succession 0 "${shrinking[@]}" IMPORT
check_model succession 0 "${shrinking[@]}"
check_model succession 0 "${shrinking[@]}" PAST_F
check_model succession 0 NODES=3 SET_0=7 SET_1=3 SET_2=7
check_model succession 1 "${moving[@]}" FORGET_SUCCESSOR
check_model succession 0 "${moving[@]}"

check_model generations 1 CLUSTERS=2 COLD_STARTS=3 SKIP_CLAIM
check_model generations 0 CLUSTERS=2 COLD_STARTS=3
check_model generations 1 CLUSTERS=1 COLD_STARTS=5 CLAIM_MINORITY
check_model generations 1 CLUSTERS=1 COLD_STARTS=5 REPLACE_INTERRUPTED
check_model generations 0 CLUSTERS=1 COLD_STARTS=5

check_model mirror_lag 1 TICKS=22 COMPARE_HEAD
check_model mirror_lag 1 TICKS=22 SKIP_CHECK
check_model mirror_lag 1 TICKS=22 RESET_AFTER_GAP
check_model mirror_lag 0 TICKS=22

check_model settings 1 USE_OWN_FILE
check_model settings 1 IGNORE_REVISION
check_model settings 0

ring=(WRITERS=3 SLOTS=3 DEPTH=2 OBJECTS=5)
check_model mirror_ring 0 "${ring[@]}"
check_model mirror_ring 0 WRITERS=2 SLOTS=5 DEPTH=4 OBJECTS=7
check_model mirror_ring 0 WRITERS=3 SLOTS=2 DEPTH=1 OBJECTS=7
for mutation in DELETE_OBJECTS RETRY_WITH_NEW_TAG COMPARE_ONLY_NUMBER PIPELINE_CLAIM LIST_AFTER_CLAIM SIGN_OUT_OF_ORDER TRUST_HIGHEST_NUMBER; do
  check_violation mirror_ring NO_FORK "${ring[@]}" "$mutation"
done
extents=(WRITERS=2 SLOTS=3 DEPTH=2 OBJECTS=5 EXTENTS)
check_model mirror_ring 0 "${extents[@]}"
for mutation in REUSE_UNCOVERED_SLOT SKIP_CARRY PIPELINE_OVER_EXTENT; do
  check_violation mirror_ring NO_LOST_RECEIPT "${extents[@]}" "$mutation"
done
gaps=("${extents[@]}" GAPS)
check_model mirror_ring 0 "${gaps[@]}"
for mutation in KEEP_EXTENTS_AFTER_GAP TRUST_OUTDATED_SIZE REPORT_UNRECORDED_COMPLETION; do
  check_violation mirror_ring NO_LOST_RECEIPT "${gaps[@]}" "$mutation"
done
check_violation mirror_ring UNREACHABLE "${gaps[@]}" REACH_COMPLETION_AFTER_LAP
generations=(WRITERS=3 SLOTS=2 DEPTH=1 OBJECTS=6 GENERATIONS)
check_model mirror_ring 0 "${generations[@]}"
check_violation mirror_ring NO_FORK "${generations[@]}" OPEN_WITHOUT_GENERATION
check_violation mirror_ring NO_FORK "${generations[@]}" OPEN_BEFORE_GENERATION
check_violation mirror_ring CAN_RESUME "${generations[@]}" GENERATION_BEFORE_CLAIM
check_violation mirror_ring CAN_RESUME "${generations[@]}" GENERATION_BEFORE_CLOSING
check_violation mirror_ring UNREACHABLE "${generations[@]}" REACH_SECOND_ENTRY
check_model mirror_ring 0 "${ring[@]}" REBUILD
check_violation mirror_ring CAN_RESUME "${ring[@]}" REBUILD IGNORE_REBUILD_COUNTER
check_violation mirror_ring CAN_RESUME "${ring[@]}" REBUILD DROP_REBUILD_COUNTER
check_violation mirror_ring TIMESTAMPS_INCREASE "${ring[@]}" SIGN_WITHOUT_PUT
check_violation mirror_ring TIMESTAMPS_INCREASE "${ring[@]}" IGNORE_PARENT_TIMESTAMP
check_violation mirror_ring CAN_RESUME "${ring[@]}" HALT_ON_COLLISION
check_violation mirror_ring CAN_RESUME "${ring[@]}" KEEP_ORPHANS
check_violation mirror_ring CAN_RESUME "${ring[@]}" BLOCK_TAKEOVER
check_violation mirror_ring UNREACHABLE "${ring[@]}" REACH_LAST_OBJECT
check_violation mirror_ring UNREACHABLE "${ring[@]}" REACH_ORPHAN_REPLACEMENT

one_term=(NODES=3 HEADS=3 EPOCHS=2 TERMS=1)
two_terms=(NODES=3 HEADS=3 EPOCHS=1 TERMS=2)
two_takeovers=(NODES=3 HEADS=2 EPOCHS=2 TERMS=2)
entering=(MODES START_ASYNCHRONOUS)
pair=(SET_0=7 SET_1=3)
check_model mirror_takeover 0 "${two_takeovers[@]}" BUCKET_RESTORE
check_model mirror_takeover 0 "${two_takeovers[@]}" MODES
check_model mirror_takeover 0 "${two_takeovers[@]}" "${entering[@]}"
check_model mirror_takeover 0 "${two_terms[@]}" BUCKET_RESTORE
check_model mirror_takeover 0 "${two_terms[@]}" OVERRIDE
check_model mirror_takeover 0 "${two_terms[@]}" "${pair[@]}"
check_model mirror_takeover 0 NODES=3 HEADS=2 EPOCHS=1 TERMS=2 MEMORY
check_model mirror_takeover 0 "${one_term[@]}" TOTAL_LOSS REQUIRE_HOST_MAJORITY
check_model mirror_takeover 0 "${one_term[@]}" TOTAL_LOSS BUCKET_RESTORE
check_model mirror_takeover 0 "${one_term[@]}" MODES MEMORY
check_model mirror_takeover 0 "${one_term[@]}" MODES MEMORY FALSE_BEHIND PROPERTY=NO_FORK
check_model mirror_takeover 0 "${one_term[@]}" "${entering[@]}" MEMORY
check_model mirror_takeover 0 "${one_term[@]}" MODES BUCKET_RESTORE OVERRIDE
check_model mirror_takeover 0 "${one_term[@]}" "${pair[@]}" BUCKET_RESTORE
check_model mirror_takeover 0 NODES=4 HEADS=3 EPOCHS=1 TERMS=1 SET_0=7 SET_1=14 BUCKET_RESTORE
check_model mirror_takeover 0 NODES=5 HEADS=2 EPOCHS=2 TERMS=1 BUCKET_RESTORE

check_violation mirror_takeover NO_FORK "${one_term[@]}" FALL_BACK_AUTOMATICALLY
check_violation mirror_takeover NO_FORK NODES=3 HEADS=3 EPOCHS=3 TERMS=1 MODES SKIP_CLAIM
check_violation mirror_takeover NO_FORK "${one_term[@]}" TOTAL_LOSS BUCKET_RESTORE RESUME_WITHOUT_OPERATOR
check_violation mirror_takeover NO_FORK "${one_term[@]}" START_ASYNCHRONOUS RECORD_PLANNED_STOP
check_violation mirror_takeover NO_FORK "${one_term[@]}" OLD_RELEASE_IGNORES_MODE
check_violation mirror_takeover CAN_RESUME "${one_term[@]}" SWAP_BEFORE_PUT
check_violation mirror_takeover CAN_RESUME "${one_term[@]}" REQUIRE_DISK_QUORUM
check_violation mirror_takeover CAN_RESUME "${one_term[@]}" "${pair[@]}" REQUIRE_HOST_MAJORITY
for mutation in PUT_BEFORE_FSYNC ADOPT_ONLY_RING ADOPT_ONLY_CLAIMED_EPOCH IGNORE_COMMITTED_STATE; do
  check_violation mirror_takeover NO_FORK "${one_term[@]}" BUCKET_RESTORE "$mutation"
done
for mutation in RESUME_FROM_CLOSED_RING IGNORE_CLOSED_RING TRUST_LEAVING_HEAD; do
  check_violation mirror_takeover NO_FORK "${one_term[@]}" MODES "$mutation"
done
check_violation mirror_takeover NO_FORK "${one_term[@]}" "${entering[@]}" SKIP_RING_AT_COLD_START
check_violation mirror_takeover NO_FORK "${two_takeovers[@]}" "${entering[@]}" LEARN_BOOTS_AFTER_CLAIM
check_violation mirror_takeover NO_FORK NODES=3 HEADS=4 EPOCHS=2 TERMS=1 OVERRIDE IGNORE_LATER_MODE
check_violation mirror_takeover NO_FORK "${one_term[@]}" OVERRIDE DETACH_ON_MAJORITY
check_violation mirror_takeover NO_FORK "${two_terms[@]}" ONLY_COLD_STARTS MEMORY ADOPT_ANY_TAIL
check_violation mirror_takeover NO_FORK NODES=3 HEADS=3 EPOCHS=2 TERMS=2 ONLY_COLD_STARTS BUCKET_RESTORE IGNORE_DIVERGENT_EPOCH
check_violation mirror_takeover NO_FORK "${two_terms[@]}" BUCKET_RESTORE SKIP_EPOCH_CONFIRMATION
check_violation mirror_takeover NO_FORK NODES=3 HEADS=4 EPOCHS=2 TERMS=1 MODES EMPTY_HEADS IGNORE_CLOSING_EPOCH
check_violation mirror_takeover NO_FORK "${one_term[@]}" FALSE_BEHIND IGNORE_RING_IF_BEHIND

# Each stated unsafe case does fork.
check_violation mirror_takeover NO_FORK "${one_term[@]}" BUCKET_RESTORE ALLOW_BUCKET_AND_DISK
check_violation mirror_takeover NO_FORK "${one_term[@]}" BUCKET_RESTORE MEMORY ALLOW_BUCKET_AND_MEMORY
check_violation mirror_takeover NO_FORK "${one_term[@]}" OVERRIDE ALLOW_MORE_STALE_DISKS
check_violation mirror_takeover NO_FORK "${one_term[@]}" "${entering[@]}" MEMORY ALLOW_ASYNCHRONOUS_MEMORY

check_violation mirror_takeover UNREACHABLE "${one_term[@]}" TOTAL_LOSS REACH_REBUILD
check_violation mirror_takeover UNREACHABLE "${one_term[@]}" BUCKET_RESTORE REACH_COMMIT_AFTER_RESTORE
check_violation mirror_takeover UNREACHABLE "${one_term[@]}" "${pair[@]}" REACH_NEW_WRITE_SET
check_violation mirror_takeover UNREACHABLE "${one_term[@]}" MODES REACH_OTHER_MODE
check_violation mirror_takeover UNREACHABLE "${one_term[@]}" "${entering[@]}" REACH_OTHER_MODE
check_violation mirror_takeover UNREACHABLE "${one_term[@]}" OVERRIDE REACH_OTHER_MODE

report_failures
