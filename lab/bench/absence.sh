#!/usr/bin/env bash
# Says what an absence changes for the national fleet's returns: one node, 60 ordinary crews, good links, and 45 devices that bring 2,000 edits each.
# The node keeps as much log for each space as one of the national fleet does. journal/two-weeks-away.md has the figures.
#
#   lab/bench/absence.sh bin/shapeshift ABSENCE EMPTY [ARGUMENTS OF fleet run]      as in 336h 0, or 24h 1
#
# The settings of storm.sh apply too, such as PORT.
set -euo pipefail
[ $# -ge 3 ] || { sed -n '2,7s/^# \?//p' "$0" >&2; exit 2; }
kept=$(mktemp -d)
trap 'rm -rf "$kept"' EXIT
export KEEP=${KEEP:-$kept}
# Two thirds of the national fleet stay, and here 37 in 40 do. So each makes fewer edits a day.
NODES=1 SERVE_FLAGS="--history-bytes $(((2 << 30) * 62 / 10000))" "$(dirname "$0")/storm.sh" "$1" national \
	--set 'fleet={devices: 600, depots: 2, large_crews: [], links: [{name: good, share: 1, kbit_down: 20000, kbit_up: 5000, round_trip: 60ms, slow_start: true}]}' \
	--set "waves=[{name: two weeks, devices: 45, edits: 2000, over: 6s, absence: $2, empty: $3}]" --set 'targets=[]' --set edits.daily=108 \
	--set live.rate=0 --set warmup=0s --set 'checks={riders: 0, replicas: 0, history_records: 0}' "${@:4}" >/dev/null
python3 - "$KEEP" "$2" "$3" <<'PY'
import json, sys
kept, absence, empty = sys.argv[1:]
r = json.load(open(f"{kept}/report.json"))
disk = sum(int(line.split()[0]) for line in open(f"{kept}/disk.txt") if "state" in line)
print(f"absence={absence} empty={empty} missed={r['edits_during_absences']} snapshots={r['snapshots']} kb_down={r['catch_up_bytes_down'] / 45e3:.0f}",
      f"p50_ms={r['synced_p50_ms']:.0f} server_ms={r['server_cpu_seconds'] / .045:.0f} disk_mb={disk} violations={r['violations']}")
PY
