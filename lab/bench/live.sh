#!/usr/bin/env bash
# Plays the live edits of lab/scenarios/national.yaml alone, with the full fleet's devices, edits and shards for each core, TLS and three zones.
# The nodes are so many that each lacks most shards, and sends its peers only thin batches. Every edit is checked. The last line has the figures.
#
#   lab/bench/live.sh bin/shapeshift [ARGUMENTS OF fleet run]
#
# NODES (9) get CORES (2) each, from FIRST_CORE (0), and the generators get FLEET_CORES (all that follow). SHARE (1) multiplies the fleet.
# A crew has RECORDS (100) in place of 5,000, so that they load in seconds. The settings of storm.sh apply too, such as PROFILE.
set -euo pipefail
[ $# -ge 1 ] || { sed -n '2,8s/^# \?//p' "$0" >&2; exit 2; }
export NODES=${NODES:-9} CORES=${CORES:-2} LIMIT=${LIMIT:-200} TLS=1 ZONES=3
first=${FIRST_CORE:-0} cores=$((NODES * CORES)) records=${RECORDS:-100}
share() { awk "BEGIN { print $1 * $cores * ${SHARE:-1} / 144 }"; }
whole() { share "0.5 + $1" | cut -d. -f1; }
export NODE_CORES=$first-$((first + cores - 1)) FLEET_CORES=${FLEET_CORES:-$((first + cores))-$(($(nproc --all) - 1))}
export GOMAXPROCS=$CORES WORKERS=${WORKERS:-$(($(whole 100) + 1))} SERVE_FLAGS="--shards $(whole 256) ${SERVE_FLAGS:-}"
ulimit -n "$(ulimit -Hn)"

exec "$(dirname "$0")/storm.sh" "$1" national --scale "$(share 1)" --loaders 32 --set 'waves=[]' --set 'targets=[]' \
	--set data.crew_records="$records" --set fleet.large_crews.0.records=$((2 * records)) --set fleet.large_crews.1.records=$((10 * records)) \
	--set warmup=6s --set duration=16s --set timeout=30s --set fleet.lift_links=1s \
	--set checks.riders=0 --set checks.history_records=0 --set checks.replicas=0.002 "${@:2}"
