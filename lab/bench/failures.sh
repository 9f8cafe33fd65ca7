#!/usr/bin/env bash
# Plays the three failures that appear only at scale, each alone and then all together with a node killed at the peak. Each has fresh
# nodes with TLS, and every edit is checked. It plays them all, and fails if any has a violation.
#
#   lab/bench/failures.sh bin/shapeshift SCALE [ARGUMENTS OF fleet run]
#
# SCALE is the share of Fernhollow's fleet, such as 0.02. SCENARIOS chooses some of the four. The settings of storm.sh apply too.
set -euo pipefail
[ $# -ge 2 ] || { sed -n '2,7s/^# \?//p' "$0" >&2; exit 2; }
files=$(mktemp -d) failed=
trap 'rm -rf "$files"' EXIT

for scenario in ${SCENARIOS:-long-offline storm rollback bad-monday}; do
	echo "== $scenario"
	fault=
	[ "$scenario" != bad-monday ] || fault=kill
	TLS=1 FAULT=$fault FAULT_AT=60 KEEP=${KEEP:+$KEEP/$scenario} SERVE_FLAGS="--files $files/$scenario ${SERVE_FLAGS:-}" \
		"$(dirname "$0")/storm.sh" "$1" "$scenario" --scale "${@:2}" || failed+=" $scenario"
done
[ -z "$failed" ] || { echo "these have failed:$failed" >&2; exit 1; }
