#!/bin/sh
# Usage: build.sh BIN
# Builds BIN/lab-kotlindevice as an app would be built, with the example's pom.xml.
set -eu
here=$(dirname "$0")
project=$1/kotlin/device
rm -rf "$project"
mkdir -p "$project/src/main/kotlin"
cp "$here/../../../../kotlin/example/pom.xml" "$project"
cp "$here"/*.kt "$project/src/main/kotlin"
mvn --batch-mode --quiet --file "$project" compile
cp "$here/launch.sh" "$1/lab-kotlindevice"
