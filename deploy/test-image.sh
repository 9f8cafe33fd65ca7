#!/bin/sh
# What `make test-image` runs. It starts the image's own entry point as the image's user, writes a
# record and a file, stops the node, and reads both from a new container on the same volume.
# It needs buildah, curl and root, and uses the host's network, on loopback.
set -eu
image=$1 address=127.0.0.1:${PORT:-7499}
space=http://$address/v1/spaces/north:crew-12
work=$(mktemp -d) container=''

stop() {
  [ ! -s "$work/data/pid" ] || kill "$(cat "$work/data/pid")" 2>/dev/null || true
  wait
  [ -z "$container" ] || buildah rm "$container" >/dev/null
  container=''
}
trap 'status=$?; stop; [ $status = 0 ] || cat "$work/log"; rm -rf "$work"' EXIT

start() {
  container=$(buildah from --pull-never "$image")
  # Docker fills a new volume from the image, with its owner.
  [ -d "$work/data" ] || cp -a "$(buildah mount "$container")/data" "$work/data"
  # buildah does not use an image's entry point unless it is told to.
  command=$(buildah inspect --format '{{range .OCIv1.Config.Entrypoint}}{{.}} {{end}}{{range .OCIv1.Config.Cmd}}{{.}} {{end}}' "$container")
  buildah run --isolation chroot -v "$work/data:/data" -v "$work/config:/config:ro" "$container" -- $command \
    --listen "$address" --found --auth-key /config/key.pub --migrations /config/migrations --pid-file /data/pid 2>>"$work/log" &
  curl -fs --retry 60 --retry-delay 1 --retry-all-errors "http://$address/readyz" >/dev/null
}

call() { curl -fsS -H "Authorization: Bearer $token" "$@"; }

mkdir "$work/config"
cp -R examples/fernhollow/migrations "$work/config"
bin/shapeshift token keygen "$work/key" >/dev/null
cp "$work/key.pub" "$work/config" && chmod -R a+rX "$work/config"
token=$(bin/shapeshift token --key "$work/key" --subject ana --write north:crew-12)
file=$space/files/$(sha256sum LICENSE | cut -c1-64)

start
call "$space/edits" -d '{"writer": "office", "version": 1, "edits": [{"seq": 1, "ops": [{"op": "create",
  "collection": "inspections", "id": "a", "set": {"title": "Valve", "address": "4 Mill Lane, York, YO1"}}]}]}' | grep applied
call "$file/upload?type=text/plain" --data-binary @LICENSE | grep '"stored":true'
stop

start
call "$space/records/inspections/a?version=5" | grep '"city":"York"'
call "$file" | cmp - LICENSE
test "$(stat -c %u "$work/data/pid")" = 65532
echo "The image works."
