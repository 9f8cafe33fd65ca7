#!/bin/sh
# Usage: build-native.sh NDK API_LEVEL OUT
# Builds the shared library for 64-bit tablets and for the emulator. It has never been run with a real NDK.
set -eu
compilers=$(echo "$1"/toolchains/llvm/prebuilt/*/bin)
export GOOS=android CGO_LDFLAGS=-Wl,-z,max-page-size=16384 # Android 15 may have pages of that size.
build=$(dirname "$0")/../../client/native/lib/build.sh
GOARCH=arm64 CC=$compilers/aarch64-linux-android$2-clang "$build" "$3/arm64-v8a/libshapeshift.so"
GOARCH=amd64 CC=$compilers/x86_64-linux-android$2-clang "$build" "$3/x86_64/libshapeshift.so"
