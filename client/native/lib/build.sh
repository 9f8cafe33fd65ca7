#!/bin/sh
# Usage: build.sh FILE
# Builds the shared library, and its header beside it. For another platform, set GOOS, GOARCH and CC.
set -eu
mkdir -p "$(dirname "$1")"
out=$(cd "$(dirname "$1")" && pwd)/$(basename "$1")
CGO_ENABLED=1 go build -C "$(dirname "$0")" -buildmode=c-shared -tags norelease01 -trimpath -ldflags='-s -w' -o "$out" .
