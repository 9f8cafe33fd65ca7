#!/bin/bash
# Plays outage.yaml on six local nodes, of which one is killed in the middle and started again. It fails on any violation, or if
# the devices are not all synced within two minutes. Arguments go to `fleet run`. It needs jq, and 20,000 files for each process.
set -euo pipefail
cd "$(dirname "$0")/../.."

shapeshift=bin/shapeshift
workers=6
prepare_seconds=${PREPARE:-120} # to load the records and write the backlogs

dir=$(mktemp -d)
echo "reports and logs are in $dir"
"$shapeshift" token keygen "$dir/key" >/dev/null
dev=("$shapeshift" dev --dir "$dir/cluster" --auth-key "$dir/key" --json)
exec 3< <(exec "${dev[@]}" --nodes 6 --port 0 2>"$dir/dev.log")
cluster=$!
trap 'kill "$cluster" $(jobs -p) 2>/dev/null || true; wait; rm -rf "$dir/cluster"' EXIT
SHAPESHIFT_URL=$(jq -rn 'input | .urls | join(",")' <&3)
export SHAPESHIFT_URL

start=$(($(date +%s) + prepare_seconds))
pids=()
for ((i = 0; i < workers; i++)); do
	"$shapeshift" fleet run lab/promises/outage.yaml --auth-key "$dir/key" --worker "$i/$workers" \
		--start-at "$start" --report "$dir/part-$i.json" "$@" >"$dir/part-$i.log" 2>&1 &
	pids+=($!)
done

sleep $((prepare_seconds + 40))
kill -KILL "$(<"$dir/cluster/node-1.pid")"
sleep 3
"${dev[@]}" --only 1 >>"$dir/dev.log" 2>&1 &

failed=0
for pid in "${pids[@]}"; do wait "$pid" || failed=1; done
"$shapeshift" fleet merge "$dir"/part-*.json --report "$dir/report.json" || failed=1
jq -e '.drained_seconds <= 120' "$dir/report.json" || failed=1
exit "$failed"
