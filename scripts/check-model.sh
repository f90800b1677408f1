#!/usr/bin/env bash
# Checks model/protocol.pml exhaustively. Needs spin and a C compiler.
set -euo pipefail
model=$(realpath "$(dirname "$0")/../model/protocol.pml")
build_directory=$(mktemp -d)
trap 'rm -rf "$build_directory"' EXIT
cd "$build_directory"

# check_model EXPECTED_FORK_COUNT DEFINITION...
check_model() {
  local expected=$1
  shift
  spin "${@/#/-D}" -a "$model"
  cc -O2 -w -DSAFETY -DMEMLIM=12000 -o verifier pan.c
  ./verifier -E -n -w26 >output
  echo "$*: $(grep -oP '[\d.e+]+ states, stored|errors: \d+' output | xargs)"
  grep -q "errors: $expected" output
  [ "$expected" != 0 ] || ! grep -E 'not completed|too small' output
}

check_model 1 MEMBERS=3 SEQUENCERS=2 RESTARTS=1 TRUST_DISK
check_model 1 MEMBERS=3 SEQUENCERS=2 RESTARTS=1 SINGLE_FENCE
check_model 0 MEMBERS=3 SEQUENCERS=2 RESTARTS=4
check_model 0 MEMBERS=4 SEQUENCERS=2 RESTARTS=2
check_model 0 MEMBERS=3 SEQUENCERS=3 RESTARTS=1
