#!/usr/bin/env bash
# Measures the downtime of an upgrade: from SIGTERM to a node of release 0.1, until the upgraded node is ready.
#
#     downtime.sh OLD_CHECKOUT DIR CREWS PORT
#
# If DIR does not exist, release 0.1 first fills it with so many of Fernhollow's crews, which have 5,000 records each.
set -euo pipefail
old=$1/bin/shapeshift dir=$2 url=http://127.0.0.1:$4

serve() {
  "$@" --no-auth --data "$dir" --listen "${url#http://}" --log-level error &
  node=$!
  until curl -sf -o /dev/null "$url/readyz"; do kill -0 $node; sleep 0.2; done
}
trap 'kill $node; wait' EXIT

isNew=$([ -d "$dir" ] || echo yes)
serve "$old" serve
[ -z "$isNew" ] || "$old" fleet load "$1/lab/scenarios/fernhollow.yaml" --url "$url" --set fleet.devices=$(($3 * 10)) --set fleet.depots=1
du -sh "$dir" 2> /dev/null || true # a compaction may delete a file meanwhile

SECONDS=0
kill $node && wait $node
echo "stopped after $SECONDS s"
/usr/bin/time -f '%U s user, %S s system, %M KB at most' bin/shapeshift upgrade "$dir"
echo "converted after $SECONDS s"
serve bin/shapeshift serve
echo "ready after $SECONDS s"
du -sh "$dir" 2> /dev/null || true # a compaction may delete a file meanwhile
