#!/usr/bin/env bash
# Removes one invariant at a time from a copy of the tree. The first line of each patch names
# the tests that must then fail, and each must pass without the patch. They are in the package that has the patch.
# Usage: check-mutations.sh [PATCH_NAME_PREFIX]
set -euo pipefail
cd "$(dirname "$0")/.."
copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT
cp -r go.mod go.sum internal "$copy"
cd "$copy"
shopt -s nullglob

build_tests() { go test -trimpath -vet=off -c -o package.test "./$1"; }
list_tests() { grep -h '^Fails: ' "$@" | grep -oP 'Test\w+' | sort -u; }

status=0
for package in internal/commit/ring internal/testkit/simulation; do
  patches=("$package"/mutations/"${1:-}"*.patch)
  [ ${#patches[@]} -gt 0 ] || continue
  build_tests "$package"
  ./package.test -test.run "^($(list_tests "${patches[@]}" | paste -sd '|'))\$"
  for patch in "${patches[@]}"; do
    tests=$(list_tests "$patch")
    git apply --unidiff-zero "$patch"
    build_tests "$package"
    git apply --unidiff-zero --reverse "$patch"
    for test in $tests; do
      ./package.test -test.run "^$test\$" >output 2>&1 || true
      if grep -q "^--- FAIL: $test " output; then
        result=$(grep -m1 -oP '_test.go:\d+: \K\S.*|^\s+Error:\s+\K.*|^panic: .*' output)
      else
        result="DOES NOT FAIL" status=1
      fi
      echo "| $(basename "$patch" .patch) | $test | $result |"
    done
  done
done
[ -e package.test ] || { echo "no patch has the prefix ${1:-}" >&2; status=1; }
exit $status
