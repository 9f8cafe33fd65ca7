#!/usr/bin/env bash
# Plays a slice of lab/scenarios/national.yaml on one machine, at the full fleet's load for each core, with TLS and three zones.
# Crews, spaces and backlogs have their full size. Every edit is checked. The last line has a figure for each target.
#
#   lab/bench/national.sh bin/shapeshift [ARGUMENTS OF fleet run]
#
# NODES (3) get CORES (2) each, from FIRST_CORE (0), and the generator gets as many again. The devices return in OVER (8) seconds
# in place of 120, and the fleet is that much smaller. So each space is that much busier, but for the live edits of a hot crew.
# Links are lifted TAIL (20) seconds later, and the run is stopped at LIMIT (225). The settings of storm.sh apply too, such as FAULT.
set -euo pipefail
[ $# -ge 1 ] || { sed -n '2,9s/^# \?//p' "$0" >&2; exit 2; }
export NODES=${NODES:-3} CORES=${CORES:-2} LIMIT=${LIMIT:-225} TLS=1 ZONES=3
first=${FIRST_CORE:-0} cores=$((NODES * CORES)) over=${OVER:-8}
export NODE_CORES=$first-$((first + cores - 1)) FLEET_CORES=${FLEET_CORES:-$((first + cores))-$((first + 2 * cores - 1))}
# A node keeps as much log for each record as one of 8 cores does by default.
export SERVE_FLAGS="--history-bytes $(((2 << 30) * CORES * over / (8 * 120))) ${SERVE_FLAGS:-}"

exec "$(dirname "$0")/storm.sh" "$1" national --scale "$(awk "BEGIN { print $cores / 144 * $over / 120 }")" --loaders 32 \
	--set live.rate=$((130000 * 120 / over)) --set=waves.{0,1,2}.over="${over}s" --set warmup=3s --set timeout=60s \
	--set fleet.large_crews.0.idle="$(awk "BEGIN { print 1 - $over / 120 }")" --set fleet.lift_links="${TAIL:-20}s" --set checks.riders=0 "${@:2}"
