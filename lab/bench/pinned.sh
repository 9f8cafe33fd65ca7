#!/bin/bash
# Runs a scenario on one large Linux machine, as a slice of the fleet: each node is pinned to cores of its
# own, and the generators share the rest. Further arguments go to `fleet load` and `fleet run`.
#
#   NODES=12 CORES=2 lab/bench/pinned.sh lab/scenarios/storm.yaml --set data.crew_records=500
set -euo pipefail

shapeshift=${SHAPESHIFT:-bin/shapeshift}
nodes=${NODES:-6}
cores=${CORES:-4}                # for each node
workers=$(((nodes + 2) / 3))     # each holds 18,000 devices at most
spare=$((nodes * cores))-$(($(nproc) - 1))

dir=$(mktemp -d)
echo "reports and logs are in $dir"
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$dir"/node-*/' EXIT
"$shapeshift" token keygen "$dir/key" >/dev/null

addresses() { seq -s , -f "$1" "$2" $(($2 + nodes - 1)); }
for ((i = 0; i < nodes; i++)); do
	taskset -c $((i * cores))-$((i * cores + cores - 1)) "$shapeshift" serve --data "$dir/node-$i" \
		--listen 127.0.0.1:$((7400 + i)) --peer-listen 127.0.0.1:$((7500 + i)) --seeds "$(addresses 127.0.0.1:%g 7500)" \
		--zone $((i % 3)) --auth-key "$dir/key.pub" --steer 2>"$dir/node-$i.log" &
done

# fleet runs one of its commands on every worker, and fails if any does.
fleet() {
	local pids=() failed=0
	for ((i = 0; i < workers; i++)); do
		taskset -c "$spare" "$shapeshift" fleet "${@//WORKER/$i}" --worker "$i/$workers" --auth-key "$dir/key" \
			--url "$(addresses http://127.0.0.1:%g 7400)" --scale "$(awk "BEGIN { print $nodes / 30 }")" >>"$dir/part-$i.log" 2>&1 &
		pids+=($!)
	done
	for pid in "${pids[@]}"; do wait "$pid" || failed=1; done
	((!failed)) || tail -n 5 "$dir"/part-*.log
	return "$failed"
}

fleet load "$@"
fleet run "$@" --meet pinned --report "$dir/part-WORKER.json"
"$shapeshift" fleet merge "$dir"/part-*.json --report "$dir/report.json"
node -p "'CPU seconds of each node: ' + require('$dir/report.json').servers.map(s => Math.round(s.cpu_seconds)).sort((a, b) => a - b)"
