#!/bin/sh
# Usage: build-apple.sh OUT.xcframework
# Builds the library for iOS devices, and for the simulator on Apple silicon. It needs Xcode, and has never been run.
set -eu
parts=$(mktemp -d)
trap 'rm -rf "$parts"' EXIT
build() { # SDK, and the compiler's target
	CGO_ENABLED=1 GOOS=ios GOARCH=arm64 CC="$(xcrun --sdk "$1" --find clang) -isysroot $(xcrun --sdk "$1" --show-sdk-path) -target $2" \
		go build -C "$(dirname "$0")/../client/native/lib" -buildmode=c-archive -tags norelease01 -trimpath -o "$parts/$1/libshapeshift.a" .
}
build iphoneos arm64-apple-ios16.0
build iphonesimulator arm64-apple-ios16.0-simulator
xcodebuild -create-xcframework -library "$parts/iphoneos/libshapeshift.a" -library "$parts/iphonesimulator/libshapeshift.a" -output "$1"
