#!/usr/bin/env bash
# Records surroundings.tar.xz with release 0.1: a directory of `dev`, a dump of the sink's tables, and a node whose files are in S3.
#
#     surroundings.sh OLD_BINARY VERSITYGW POSTGRES_URL PORT
set -euo pipefail
old=$1 versitygw=$2 database=$3 port=$4 out=$(realpath "$(dirname "$0")")/surroundings.tar.xz
export SHAPESHIFT_URL=http://127.0.0.1:$port AWS_ACCESS_KEY_ID=test AWS_SECRET_ACCESS_KEY=test-secret
cd "$(mktemp -d)"
trap 'jobs -p | xargs -r kill' EXIT

run() {
  "$old" "$@" &
  node=$!
  until curl -sf -o /dev/null "$SHAPESHIFT_URL/v1/spaces/a:b/records/jobs?version=1"; do kill -0 $node; sleep 0.2; done
}
stop() { kill $node && wait $node; }
draft() { echo "{version: 1, steps: [{create: jobs, fields: {$1}}]}" > migrations/001.yaml; }
write() {
  curl -sf "$SHAPESHIFT_URL/v1/spaces/a:b/edits" \
    -d '{"version": 1, "writer": "desk", "edits": [{"seq": '"$1"', "ops": [{"op": "create", "collection": "jobs", "id": "'"$2"'", "set": '"$3"'}]}]}'
}
upload() { curl -sf "$SHAPESHIFT_URL/v1/spaces/a:b/files/$(printf 'a photo' | sha256sum | cut -c-64)/upload" -d 'a photo'; }

# The field "fax" is set aside by a rebuild, so only drafts.json has its value. The sink has yet to copy the last record.
mkdir -p migrations s3/photos
draft 'title: string, fax: string'
run dev --dir dev --port "$port" --shards 2 --migrations migrations
write 1 first '{"title": "First", "fax": "0113"}'
stop
draft 'title: string'
run dev --dir dev --migrations migrations
until grep -q '"first"' dev/drafts.json && ! grep -q unfinished dev/drafts.json && curl -sf "$SHAPESHIFT_URL/readyz"; do sleep 0.2; done
write 2 second '{"title": "Second"}'
upload
"$old" sink postgres --version 1 --schema v1 --to "$database" --once
write 3 third '{"title": "Third"}'
stop
pg_dump --schema v1 --inserts --no-owner "$database" | grep -v '^\\' > sink.sql

"$versitygw" --quiet --port "127.0.0.1:$((port + 1))" --access test --secret test-secret posix "$PWD/s3" &
run serve --no-auth --data node --listen "127.0.0.1:$port" --shards 1 --migrations migrations --files "http://127.0.0.1:$((port + 1))/photos/ours"
upload
stop
tar -cJf "$out" --exclude 'dev/node-0.log' dev migrations sink.sql node s3
