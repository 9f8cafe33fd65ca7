#!/bin/bash
# Runs lab/scenarios/rollback-checked.yaml on three local nodes, and then has the judge check every
# space. Arguments go to `fleet run`. It needs jq. journal/rollback.md has the results.
#
#   lab/bench/rollback.sh                           # 10 million edits under the bad version
#   lab/bench/rollback.sh --set waves.0.edits=32    # 100,000, with all else the same
set -euo pipefail
cd "$(dirname "$0")/../.."

shapeshift=${SHAPESHIFT:-bin/shapeshift}
workers=12                     # each records a part of the history, which can be checked alone
checkers=${CHECKERS:-6}        # how many parts are checked at once
prepare_seconds=${PREPARE:-45} # to load the records and write the backlogs
count_seconds=66               # from the start: after the first wave, and before the second

dir=$(mktemp -d)
echo "reports, histories and logs are in $dir"

"$shapeshift" token keygen "$dir/key" >/dev/null
exec 3< <(exec "$shapeshift" dev --dir "$dir/cluster" --nodes 3 --port 0 --auth-key "$dir/key" --json 2>"$dir/dev.log")
cluster=$!
trap 'kill "$cluster" $(jobs -p) 2>/dev/null || true; wait; rm -rf "$dir/cluster"' EXIT
SHAPESHIFT_URL=$(jq -rn 'input | .urls | join(",")' <&3)
SHAPESHIFT_TOKEN=$("$shapeshift" token --key "$dir/key" --subject bench --admin)
export SHAPESHIFT_URL SHAPESHIFT_TOKEN

start=$(($(date +%s) + prepare_seconds))
pids=()
for ((i = 0; i < workers; i++)); do
	"$shapeshift" fleet run lab/scenarios/rollback-checked.yaml --auth-key "$dir/key" --worker "$i/$workers" \
		--start-at "$start" --report "$dir/part-$i.json" --history "$dir/part-$i.jsonl.zst" --check-later "$@" \
		>"$dir/part-$i.log" 2>&1 &
	pids+=($!)
done

sleep $((prepare_seconds + count_seconds))
echo "== Before the rollback"
"$shapeshift" migrate impact 6
failed=0
for pid in "${pids[@]}"; do wait "$pid" || failed=1; done
echo "== At the end"
"$shapeshift" migrate impact 6
kill "$cluster"
"$shapeshift" fleet merge "$dir"/part-*.json --report "$dir/report.json" || failed=1

echo "== The judge"
printf '%s\n' "$dir"/part-*.jsonl.zst | xargs -P "$checkers" -n 1 "$shapeshift" fleet check
exit "$failed"
