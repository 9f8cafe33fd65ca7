#!/bin/bash
# Times imports of one file on a fresh node, for each binary that is named: the first, the same file again, every row changed,
# and one row with no id beside as many others. Name a binary twice to alternate. It needs curl.
#
#   ROWS=50000 lab/bench/import.sh /path/to/release-0.4 bin/shapeshift
set -euo pipefail

rows=${ROWS:-50000}
url=http://127.0.0.1:${PORT:-7400}
dir=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$dir"' EXIT

fields='{title: string, status: string, price: int}'
echo "{version: 1, steps: [{create: jobs, fields: $fields}, {create: notes, fields: $fields}]}" >"$dir/001.yaml"
{ echo id,title,status,price && seq "$rows" | sed 's/.*/j&,Job &,open,&/'; } >"$dir/first.csv"
sed 's/,open,/,done,/' "$dir/first.csv" >"$dir/changed.csv"
cut -d , -f 2- "$dir/first.csv" >"$dir/bare.csv"
printf 'title,status,price\nAnother,open,1\n' >"$dir/one.csv"

# timed imports a file into a collection, checks a part of what the command says, and prints the seconds.
timed() {
	local TIMEFORMAT=%2R want=$1 file=$2
	shift 2
	{ time "$binary" import "$dir/$file" --url "$url" --version 1 --space north:a --collection "$@" &>"$dir/said"; } 2>&1
	grep -q "$want" "$dir/said" || { cat "$dir/said" >&2 && return 1; }
}

printf '%8s %8s %8s %8s\n' first same changed 'no id'
for binary; do
	"$binary" serve --no-auth --data "$dir/data" --listen "${url#http://}" 2>"$dir/node.log" &
	curl -fs --retry 60 --retry-delay 1 --retry-all-errors "$url/readyz" >/dev/null || { cat "$dir/node.log" >&2 && exit 1; }
	"$binary" migrate publish "$dir/001.yaml" --url "$url" >/dev/null
	first=$(timed "^$rows records imported" first.csv jobs --upsert)
	same=$(timed " $rows already there" first.csv jobs --upsert)
	changed=$(timed " $rows updated" changed.csv jobs --upsert)
	timed "^$rows records imported" bare.csv notes >/dev/null
	one=$(timed '^1 record imported' one.csv notes)
	printf '%8s %8s %8s %8s  %s\n' "$first" "$same" "$changed" "$one" "$binary"
	kill $! && wait $! || true
	rm -rf "$dir/data"
done
