#!/bin/sh
# The harness sends SIGUSR2 to a process whose devices are stuck. The JVM would take it for a signal of its own.
trap '' USR2
bin=$(dirname "$0")
export _JAVA_SR_SIGNUM=40 SHAPESHIFT_BIN="${SHAPESHIFT_BIN:-$bin/shapeshift}"
exec java -XX:+UseSerialGC -Djava.io.tmpdir="${TMPDIR:-/tmp}" -cp "$bin/kotlin/device/target/classes:$bin/kotlin/device/target/dependency/*" DeviceKt
