#!/usr/bin/env bash
# Removes one invariant at a time from a copy of the tree. The first line of each patch names
# the simulation's tests that must then fail, and each must pass without the patch.
# Usage: check-mutations.sh [PATCH_NAME_PREFIX]
set -euo pipefail
cd "$(dirname "$0")/.."
copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT
cp -r go.mod go.sum internal "$copy"
cd "$copy"
patches=(internal/testkit/simulation/mutations/"${1:-}"*.patch)

build_tests() { go test -trimpath -vet=off -c -o simulation.test ./internal/testkit/simulation; }
list_tests() { grep -h '^Fails: ' "$@" | grep -oP 'Test\w+' | sort -u; }

build_tests
./simulation.test -test.run "^($(list_tests "${patches[@]}" | paste -sd '|'))\$"

status=0
for patch in "${patches[@]}"; do
  tests=$(list_tests "$patch")
  git apply --unidiff-zero "$patch"
  build_tests
  git apply --unidiff-zero --reverse "$patch"
  for test in $tests; do
    ./simulation.test -test.run "^$test\$" >output 2>&1 || true
    if grep -q "^--- FAIL: $test " output; then
      result=$(grep -m1 -oP '_test.go:\d+: \K.*|^panic: .*' output)
    else
      result="DOES NOT FAIL" status=1
    fi
    echo "| $(basename "$patch" .patch) | $test | $result |"
  done
done
exit $status
