#!/usr/bin/env bash
# Plays one scenario on fresh nodes of a binary, with that binary's own generator, and counts the servers' CPU until folding is paid.
# The last line has the figures. It fails if the run has a violation.
#
#   lab/bench/storm.sh bin/shapeshift small-storm [ARGUMENTS OF fleet run]
#
# The scenario is a file, or the name of one in lab/scenarios. NODES (3) listen on loopback, from PORT (22000) and PORT+100.
# NODE_CORES and FLEET_CORES pin the nodes and the generator, as in 0-5. SERVE_FLAGS go to the nodes. KEEP names a directory for the
# report and the logs. With PROFILE=SECONDS, that also gets each node's CPU profile from the start of the timed phase.
# CORES gives each node that many of NODE_CORES to itself. FLEET is another binary to generate the load. TLS=1 encrypts every connection.
# ZONES puts the nodes in so many zones. FAULT=kill or FAULT=freeze takes the first zone away for 6 s, from FAULT_AT (3) s into the timed phase,
# and FAULT=roll restarts every node in turn. After LIMIT seconds the run is stopped, and reports what it has.
# WORKERS shares the fleet among so many generators, for when one may not open a socket for every device.
set -euo pipefail
[ $# -ge 2 ] || { sed -n '2,13s/^# \?//p' "$0" >&2; exit 2; }
bin=$(realpath "$1") scenario=$2 nodes=${NODES:-3} port=${PORT:-22000}
shift 2
[ -f "$scenario" ] || scenario=$(dirname "$0")/../scenarios/$scenario.yaml
fleet=$(realpath "${FLEET:-$bin}") scheme=http${TLS:+s}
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
	seeds+=${seeds:+,}127.0.0.1:$((port + 100 + i)) urls+=${urls:+,}$scheme://127.0.0.1:$((port + i))
done
# A seed that is somebody else's node would make these nodes join its cluster.
[ -z "$(ss -ltnH "( sport >= :$port and sport < :$((port + 100 + nodes)) )")" ] || { echo "ports from $port are in use: set PORT" >&2; exit 1; }
(cd "$dir" && "$bin" token keygen >/dev/null 2>&1)
tls=()
if [ -n "${TLS:-}" ]; then
	"$bin" cluster certs 127.0.0.1 --dir "$dir/certs" >/dev/null 2>&1
	export SHAPESHIFT_CA=$dir/certs/ca.crt CURL_CA_BUNDLE=$dir/certs/ca.crt
	tls=(--peer-ca "$SHAPESHIFT_CA" --{peer,tls}-cert="$dir/certs/127.0.0.1.crt" --{peer,tls}-key="$dir/certs/127.0.0.1.key")
fi
start() { # node $1
	local cores=${NODE_CORES:-$all}
	[ -z "${CORES:-}" ] || cores=$((${cores%%[-,]*} + $1 * CORES))-$((${cores%%[-,]*} + ($1 + 1) * CORES - 1))
	taskset -c "$cores" "$bin" serve --data "$dir/n$1" --listen 127.0.0.1:$((port + $1)) \
		--public-url $scheme://127.0.0.1:$((port + $1)) --peer-listen 127.0.0.1:$((port + 100 + $1)) --seeds "$seeds" \
		--auth-key "$dir/shapeshift.key.pub" ${ZONES:+--zone $(($1 % ZONES))} "${tls[@]}" ${SERVE_FLAGS:-} >>"$dir/n$1.log" 2>&1 &
	pids[$1]=$!
}
await() { # until node $1 is ready
	local end=$((SECONDS + 60))
	until curl -sf -m 1 $scheme://127.0.0.1:$((port + $1))/readyz >/dev/null; do
		((SECONDS < end)) || { tail "$dir"/n*.log >&2; echo "node $1 is not ready" >&2; exit 1; }
		sleep 0.05
	done
}
for ((i = 0; i < nodes; i++)); do start $i; done
for ((i = 0; i < nodes; i++)); do await $i; done

: >"$dir/fleet.log"
generate() { # a report named $1, with further arguments
	taskset -c "${FLEET_CORES:-$all}" "$fleet" fleet run "$scenario" --url "$urls" --auth-key "$dir/shapeshift.key" \
		--report "$dir/$1.json" "${@:2}" &
	pids+=($!)
}
workers=${WORKERS:-1} others=()
for ((i = 1; i < workers; i++)); do
	generate part-$i --worker $i/$workers --meet storm "$@" >"$dir/part-$i.log" 2>&1
	others+=($!)
done
((workers == 1)) || set -- --worker 0/$workers --meet storm "$@"
generate report "$@" >"$dir/fleet.log" 2>&1
generator=$! status=0 profilers=()
running() { kill -0 $generator "${others[@]}" 2>/dev/null && ((SECONDS < ${LIMIT:-SECONDS + 1})); }
if [ -n "${PROFILE:-}${FAULT:-}" ]; then
	token=$("$bin" token --key "$dir/shapeshift.key" --subject profiler --admin)
	until origin=$(sed -n 's/.*timed phase starts.* at \([0-9]*\).*/\1/p' "$dir/fleet.log") && ((${origin:-0} && EPOCHSECONDS >= ${origin:-0})); do
		running || break
		sleep 0.05
	done
fi
if [ -n "${PROFILE:-}" ]; then
	for ((i = 0; i < nodes; i++)); do
		curl -sf -H "Authorization: Bearer $token" -o "$dir/n$i.pprof" "$scheme://127.0.0.1:$((port + i))/debug/pprof/profile?seconds=$PROFILE" &
		profilers+=($!)
	done
fi
zone=$(seq 0 "${ZONES:-$nodes}" $((nodes - 1)))
[ -z "${FAULT:-}" ] || sleep "${FAULT_AT:-3}"
case ${FAULT:-} in
kill) for i in $zone; do kill -KILL "${pids[i]}"; done; sleep 6; for i in $zone; do start "$i"; done ;;
freeze) for i in $zone; do kill -STOP "${pids[i]}"; done; sleep 6; for i in $zone; do kill -CONT "${pids[i]}"; done ;;
roll) for ((i = 0; i < nodes; i++)); do kill "${pids[i]}"; wait "${pids[i]}" || true; start $i; await $i; done ;;
?*) echo "FAULT is kill, freeze or roll" >&2; exit 2 ;;
esac
if [ -n "${LIMIT:-}" ]; then
	while running; do sleep 0.2; done
	! kill $generator "${others[@]}" 2>/dev/null || echo "the run was stopped after $LIMIT s" >&2
	timeout 10 tail --pid $generator -s 0.1 -f /dev/null || kill -KILL $generator
fi
for pid in $generator "${others[@]}"; do wait "$pid" || status=$?; done
if ((workers > 1)); then
	mv "$dir/report.json" "$dir/part-0.json" && "$fleet" fleet merge "$dir"/part-*.json --report "$dir/report.json" >>"$dir/fleet.log" 2>&1 || status=$?
fi
(cd "$dir" && du -sm n*/*/ >disk.txt 2>/dev/null) || true
((${#profilers[@]} == 0)) || wait "${profilers[@]}" || true

cat "$dir/fleet.log"
[ -s "$dir/report.json" ] || { echo "the run left no report" >&2; exit 1; }
python3 - "$dir/report.json" <<'PY'
import json, sys
report = json.load(open(sys.argv[1]))
figures = {key: report[key] for key in ("violations", "synced_p99_ms", "server_cpu_seconds")}
for target in report.get("targets") or []:
    figures |= {key: report[key] for key in ("generator_cpu_seconds", "generator_lag_p99_ms")}
    name = target["name"]
    if target["limit_transfer_times"]:
        figures[f"{name}_percent_of_limit"] = target["p99_percent_of_limit"]
    else:
        figures[f"{name}_p99_ms"] = target["synced_p99_ms"]
    if target["limit_max_ms"]:
        figures[f"{name}_max_ms"] = target["synced_max_ms"]
if not report["devices_returning"]:  # live edits alone, but for the seconds in which they begin and end
    seconds = [second for second in report["series"] if second["t"] >= 0 and second["applied"] > report["peak_edits_per_second"] / 2][:-1]
    edits = max(sum(second["applied"] for second in seconds), 1)
    figures = {key: report[key] for key in ("violations", "ack_p50_ms", "ack_p99_ms", "delivery_p50_ms", "delivery_p99_ms", "generator_lag_p99_ms")}
    figures |= {"edits_per_second": edits / max(len(seconds), 1), "live_us": 1e6 * sum(second["servers"]["cores"] for second in seconds) / edits}
print(*(f"{key}={figure:.6g}" for key, figure in figures.items()))
PY
exit $status
