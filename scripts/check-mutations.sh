#!/usr/bin/env bash
# Removes one invariant at a time from a copy of the tree, and prints the first
# failure among the named schedules and among the random seeds.
# Usage: check-mutations.sh [SEED_COUNT]. Fails if a mutation passes both.
set -euo pipefail
cd "$(dirname "$0")/.."
seed_count=${1:-3000}
copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT
cp -r go.mod go.sum internal "$copy"
cd "$copy"

status=0
for patch in internal/testkit/simulation/mutations/*.patch; do
  git apply "$patch"
  go test -trimpath -vet=off -c -o simulation.test ./internal/testkit/simulation
  git apply --reverse "$patch"
  schedule=$(./simulation.test -test.skip 'RandomFaults|Replays' -test.failfast 2>&1 | grep -m1 -oP '^--- FAIL: \K\w+' || true)
  seed=$(./simulation.test -test.run RandomFaults -seeds "$seed_count" 2>&1 | grep -m1 -oP 'seed \d+: .*|^panic: .*' || true)
  echo "| $(basename "$patch" .patch) | ${schedule:-passes} | ${seed:-passes} |"
  [ -n "$schedule$seed" ] || status=1
done
exit $status
