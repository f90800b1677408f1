#!/usr/bin/env bash
# Regenerates the Go code of the given .proto files (default: all).
# Needs protoc, protoc-gen-go and protoc-gen-go-grpc on PATH.
set -euo pipefail
cd "$(dirname "$0")/.."
files=("$@")
[ $# -gt 0 ] || mapfile -t files < <(find internal -name '*.proto')
protoc --go_out=paths=source_relative:. --go-grpc_out=paths=source_relative:. "${files[@]}"
