#!/usr/bin/env bash
# Writes static binaries, Debian packages and their checksums to dist/.
# The version is the git tag, or else is derived from the commit.
set -euo pipefail
cd "$(dirname "$0")/.."
SOURCE_DATE_EPOCH=$(git log -1 --format=%ct)
export SOURCE_DATE_EPOCH CGO_ENABLED=0 GOFLAGS="-trimpath -buildvcs=true"
for architecture in amd64 arm64; do
  binary=dist/tilelog-linux-$architecture
  GOOS=linux GOARCH=$architecture go build -ldflags=-s -o "$binary" ./cmd/tilelog
  scripts/build-deb.sh "$binary" "$binary.deb"
done
cd dist
sha256sum tilelog-* >SHA256SUMS
