#!/usr/bin/env bash
# Plays one scenario on fresh nodes of a binary, with that binary's own generator, and counts the servers' CPU until folding is paid.
# The last line has the figures. It fails if the run has a violation.
#
#   lab/bench/storm.sh bin/shapeshift small-storm [ARGUMENTS OF fleet run]
#
# The scenario is a file, or the name of one in lab/scenarios. NODES (3) listen on loopback, from PORT (22000) and PORT+100.
# NODE_CORES and FLEET_CORES pin the nodes and the generator, as in 0-5. SERVE_FLAGS go to the nodes. KEEP names a directory for the
# report and the logs. With PROFILE=SECONDS, that also gets each node's CPU profile from the start of the timed phase.
set -euo pipefail
[ $# -ge 2 ] || { sed -n '2,9s/^# \?//p' "$0" >&2; exit 2; }
bin=$(realpath "$1") scenario=$2 nodes=${NODES:-3} port=${PORT:-22000}
shift 2
[ -f "$scenario" ] || scenario=$(dirname "$0")/../scenarios/$scenario.yaml
all=$(taskset -cp $$ | sed 's/.*: //')

dir=$(mktemp -d) pids=() seeds= urls=
finish() {
	kill -KILL "${pids[@]}" 2>/dev/null || true
	wait 2>/dev/null
	[ -z "${KEEP:-}" ] || { mkdir -p "$KEEP" && find "$dir" -maxdepth 1 -type f ! -name '*.key*' -exec cp {} "$KEEP" ';'; }
	rm -rf "$dir"
}
trap finish EXIT
trap 'exit 1' INT TERM

for ((i = 0; i < nodes; i++)); do
	seeds+=${seeds:+,}127.0.0.1:$((port + 100 + i)) urls+=${urls:+,}http://127.0.0.1:$((port + i))
done
# A seed that is somebody else's node would make these nodes join its cluster.
[ -z "$(ss -ltnH "( sport >= :$port and sport < :$((port + 100 + nodes)) )")" ] || { echo "ports from $port are in use: set PORT" >&2; exit 1; }
(cd "$dir" && "$bin" token keygen >/dev/null 2>&1)
for ((i = 0; i < nodes; i++)); do
	taskset -c "${NODE_CORES:-$all}" "$bin" serve --data "$dir/n$i" --listen 127.0.0.1:$((port + i)) \
		--public-url http://127.0.0.1:$((port + i)) --peer-listen 127.0.0.1:$((port + 100 + i)) --seeds "$seeds" \
		--auth-key "$dir/shapeshift.key.pub" ${SERVE_FLAGS:-} >"$dir/n$i.log" 2>&1 &
	pids+=($!)
done
for url in ${urls//,/ }; do
	until curl -sf -m 1 "$url/readyz" >/dev/null; do
		((SECONDS < 60)) || { tail "$dir"/n*.log >&2; echo "$url is not ready" >&2; exit 1; }
		sleep 0.05
	done
done

: >"$dir/fleet.log"
taskset -c "${FLEET_CORES:-$all}" "$bin" fleet run "$scenario" --url "$urls" --auth-key "$dir/shapeshift.key" \
	--report "$dir/report.json" "$@" >"$dir/fleet.log" 2>&1 &
generator=$! status=0 profilers=()
pids+=($generator)
if [ -n "${PROFILE:-}" ]; then
	token=$("$bin" token --key "$dir/shapeshift.key" --subject profiler --admin)
	until origin=$(sed -n 's/.*timed phase starts.* at \([0-9]*\).*/\1/p' "$dir/fleet.log") && ((${origin:-0} && EPOCHSECONDS >= ${origin:-0})); do
		kill -0 $generator 2>/dev/null || break
		sleep 0.05
	done
	for ((i = 0; i < nodes; i++)); do
		curl -sf -H "Authorization: Bearer $token" -o "$dir/n$i.pprof" "http://127.0.0.1:$((port + i))/debug/pprof/profile?seconds=$PROFILE" &
		profilers+=($!)
	done
fi
wait $generator || status=$?
((${#profilers[@]} == 0)) || wait "${profilers[@]}" || true

cat "$dir/fleet.log"
[ -s "$dir/report.json" ] || { echo "the run left no report" >&2; exit 1; }
python3 - "$dir/report.json" <<'PY'
import json, sys
report = json.load(open(sys.argv[1]))
print(*(f"{key}={report[key]:.6g}" for key in ("violations", "synced_p99_ms", "server_cpu_seconds")))
PY
exit $status
