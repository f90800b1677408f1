#!/usr/bin/env bash
# Checks the models in model/ exhaustively. Needs spin and a C compiler.
# Usage: check-model.sh [MODEL]
set -euo pipefail
model_directory=$(realpath "$(dirname "$0")/../model")
selected_model=${1:-}
build_directory=$(mktemp -d)
trap 'rm -rf "$build_directory"' EXIT
cd "$build_directory"

# check_model MODEL EXPECTED_VIOLATION_COUNT DEFINITION...
check_model() {
  local model=$1 expected=$2
  shift 2
  [ "${selected_model:-$model}" = "$model" ] || return 0
  spin "${@/#/-D}" -a "$model_directory/$model.pml"
  cc -O2 -w -DSAFETY -DMEMLIM=12000 -o verifier pan.c
  ./verifier -E -n -w26 -m10000000 >output
  echo "$model $*: $(grep -oP '[\d.e+]+ states, stored|errors: \d+|elapsed time .*' output | xargs)"
  grep -q "errors: $expected" output
  if [ "$expected" = 0 ]; then
    ! grep -E 'not completed|too small' output
  else
    grep -q 'assertion violated' output
  fi
}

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
