#!/usr/bin/env bash
# Plays a 48th of lab/scenarios/national.yaml on three nodes, with the full fleet's records, connections, caches and load for each core.
# Run it from the root of a checkout. The last line has the figures.
#
#   lab/bench/slice.sh bin/shapeshift [ARGUMENTS OF fleet run]
#
# The first run loads 6.3 million records into IMAGE (7 GB), with every core that it may use. Later runs start from hard links to it.
# Live edits run alone for WARM (12) seconds, which are not counted, and LIVE (15), which are. Then devices return for OVER (20) seconds
# at the full fleet's pace. Two weeks away is ABSENCE (48h) of colleagues' edits, and half of those devices download everything.
# Each node has CORES (1) from FIRST_CORE (0). With 2, rates double and the records do not. The generator has FLEET_CORES (as many again).
# RATE (1) multiplies both rates. KEEP names a directory for the report, logs and metrics, and PROFILE=1 adds profiles of each phase.
# FLEET is another binary for the generator. A run that has not ended in LIMIT (280) seconds is stopped.
# SERVE_FLAGS go to the nodes, which use 103 ports from PORT (20000). `go run ./lab/bench/slice -stages storm KEEP` splits the profiles.
set -euo pipefail
[ $# -ge 1 ] || { sed -n '2,13s/^# \?//p' "$0" >&2; exit 2; }
bin=$(realpath "$1") fleet=$(realpath "${FLEET:-$1}") image=${IMAGE:-${TMPDIR:-/tmp}/national-slice} port=${PORT:-20000}
shift
cores=${CORES:-1} first=${FIRST_CORE:-0} warm=${WARM:-12} live=${LIVE:-15} over=${OVER:-20}
calc() { awk "BEGIN { printf \"%d\", $1 }"; }
pace="$cores * ${RATE:-1}"
dir=$(mktemp -d "$image.XXXXXX") pids=() seeds= urls=
finish() {
	kill -KILL "${pids[@]}" 2>/dev/null || true
	wait 2>/dev/null
	[ -z "${KEEP:-}" ] || { mkdir -p "$KEEP" && find "$dir" -maxdepth 1 -type f ! -name '*.key*' -exec cp {} "$KEEP" ';'; }
	rm -rf "$dir"
}
trap finish EXIT
trap 'exit 1' INT TERM
for i in 0 1 2; do seeds+=${seeds:+,}127.0.0.1:$((port + 100 + i)) urls+=${urls:+,}https://127.0.0.1:$((port + i)); done
[ -z "$(ss -ltnH "( sport >= :$port and sport < :$((port + 103)) )" | awk '$4 !~ /^127\./ || $4 ~ /^127\.0\.0\.1:/')" ] || { echo "ports from $port are in use" >&2; exit 1; }
export SHAPESHIFT_CA=$dir/certs/ca.crt CURL_CA_BUNDLE=$dir/certs/ca.crt
ulimit -n "$(ulimit -Hn)"

start() { # three nodes, each with an eighth of what a node of 8 cores and 32 GB has by default; $1 is "free" or "pinned"
	local i pin=()
	for i in 0 1 2; do
		[ "$1" = free ] || pin=(env GOMEMLIMIT=3300MiB taskset -c $((first + i * cores))-$((first + (i + 1) * cores - 1)))
		"${pin[@]}" "$bin" serve --data "$dir/n$i" --listen 127.0.0.1:$((port + i)) --public-url https://127.0.0.1:$((port + i)) \
			--peer-listen 127.0.0.1:$((port + 100 + i)) --seeds "$seeds" --zone $i --shards 6 --auth-key "$dir/shapeshift.key.pub" \
			--peer-ca "$SHAPESHIFT_CA" --{peer,tls}-cert="$dir/certs/127.0.0.1.crt" --{peer,tls}-key="$dir/certs/127.0.0.1.key" \
			--cache-bytes $((32 << 20)) --indexed-ids $(((1 << 30) / 60)) --history-bytes $((256 << 20)) ${SERVE_FLAGS:-} >>"$dir/n$i.log" 2>&1 &
		pids[i]=$!
	done
	for i in 0 1 2; do
		local end=$((SECONDS + 60))
		until curl -sf -m 1 https://127.0.0.1:$((port + i))/readyz >/dev/null; do
			((SECONDS < end)) || { tail "$dir"/n*.log >&2; exit 1; }
			sleep 0.1
		done
	done
}
metrics() { curl -sf -m 10 -H "Authorization: Bearer $token" "https://127.0.0.1:$((port + $1))/metrics"; }
scenario=(lab/scenarios/national.yaml --url "$urls" --auth-key "$dir/shapeshift.key" --scale 0.0208333 --loaders 32)

if [ ! -d "$image" ]; then
	(cd "$dir" && "$bin" token keygen >/dev/null 2>&1)
	"$bin" cluster certs 127.0.0.1 --dir "$dir/certs" >/dev/null 2>&1
	token=$("$bin" token --key "$dir/shapeshift.key" --subject slice --admin)
	start free
	"$fleet" fleet load "${scenario[@]}" >&2
	until [ "$(for i in 0 1 2; do metrics $i; done | grep -c '^shapeshift_fold_debt_edits 0$')" = 3 ]; do sleep 1; done
	sleep 15 # for compactions
	for i in 0 1 2; do kill "${pids[i]}"; done
	wait
	mkdir "$image" && mv "$dir"/{n0,n1,n2,certs,shapeshift.key,shapeshift.key.pub} "$image"
	echo "loaded $image in $SECONDS s: run again to measure" >&2
	exit 0
fi

# Tables never change, so they are linked. All else is copied.
cp -al "$image"/. "$dir"
(cd "$image" && find . -type f ! -name '*.sst' ! -name '*.blob' -exec cp --remove-destination {} "$dir/{}" ';')
token=$("$bin" token --key "$dir/shapeshift.key" --subject slice --admin)
start pinned
: >"$dir/fleet.log"
wave() { calc "$1 * $pace * $over / 120"; }
GOMEMLIMIT=${FLEET_MEMORY:-8GiB} taskset -c "${FLEET_CORES:-$((first + 3 * cores))-$((first + 6 * cores - 1))}" "$fleet" fleet run "${scenario[@]}" \
	--report "$dir/report.json" --set live.rate="$(calc "130000 * $pace")" --set warmup="${warm}s" --set timeout=100s \
	--set=waves.{0,1,2}.at="${live}s" --set=waves.{0,1,2}.over="${over}s" --set waves.0.devices="$(wave 150000)" \
	--set waves.1.devices="$(wave 45000)" --set waves.2.devices="$(wave 5000)" --set waves.1.absence="${ABSENCE:-48h}" --set waves.1.empty=0.5 \
	--set fleet.lift_links=10s --set checks.riders=0 --set checks.history_records=0 --set checks.replicas=0.002 "$@" >"$dir/fleet.log" 2>&1 &
generator=$! status=0 background=()
pids+=($generator)
running() { kill -0 $generator 2>/dev/null && ((SECONDS < ${LIMIT:-280})); }
sample() { # $1 names the moment
	for i in 0 1 2; do
		echo "$1 $i $EPOCHREALTIME $(cut -d' ' -f14,15 /proc/${pids[i]}/stat) $(awk '/^VmHWM/ { print $2 }' /proc/${pids[i]}/status)" \
			"$(awk '/^write_bytes/ { print $2 }' /proc/${pids[i]}/io)" >>"$dir/samples"
		metrics $i >"$dir/$1.$i.metrics" &
		background+=($!)
	done
}
profile() { # phase $1, for $2 seconds
	[ -n "${PROFILE:-}" ] || return 0
	for i in 0 1 2; do
		for kind in profile allocs; do
			curl -sf -H "Authorization: Bearer $token" -o "$dir/$1.$i.$kind" "https://127.0.0.1:$((port + i))/debug/pprof/$kind?seconds=$2" &
			background+=($!)
		done
	done
}
await() { while ((EPOCHSECONDS < $1)) && running; do sleep 0.02; done; }
until origin=$(sed -n 's/.*timed phase starts.* at \([0-9]*\).*/\1/p' "$dir/fleet.log") && [ -n "$origin" ]; do
	running || { cat "$dir/fleet.log"; exit 1; }
	sleep 0.1
done
await "$origin"; sample live; profile live $((live - 1))
await $((origin + live)); sample storm; profile storm "$over"
await $((origin + live + over))
[ -z "${PROFILE:-}" ] || for kind in heap goroutine; do
	curl -sf -m 20 -H "Authorization: Bearer $token" -o "$dir/end.0.$kind" "https://127.0.0.1:$port/debug/pprof/$kind" || true
done
until (($(grep -c '^waiting for the servers to fold$' "$dir/fleet.log"))) || ! running; do sleep 0.05; done
sample drained; profile drained 14
until grep -q '^checking' "$dir/fleet.log" || ! running; do sleep 0.05; done
sample folded
while running; do sleep 0.2; done
! kill $generator 2>/dev/null || echo "the run was stopped" >&2
timeout 10 tail --pid $generator -s 0.1 -f /dev/null || kill -KILL $generator
wait $generator || status=$?
sample end
wait "${background[@]}" || true
cat "$dir/fleet.log"
go run -C "$(dirname "$0")" ./slice -image-bytes "$(du -sb "$image/n0/state" | cut -f1)" "$dir"
exit $status
