#!/usr/bin/env bash
# Plays a scenario on many machines. Run each step from the root of a checkout, on the machines that it names.
#
#   lab/bench/machines.sh keys             once; then copy KIT to every machine
#   lab/bench/machines.sh serve I          on server I, counting from 0; its zone is I modulo 3
#   lab/bench/machines.sh stop             on a server
#   lab/bench/machines.sh watch            on every machine, once, to record what it does until it is stopped
#   lab/bench/machines.sh load I/N         on each of N generators
#   lab/bench/machines.sh run I/N NAME [ARGUMENTS OF fleet run]
#
# SERVERS lists the servers' host names, with spaces between. Each gets the first CORES (3) of its machine, and SERVE_FLAGS.
# SCENARIO (national) names a file of lab/scenarios, and SCALE (1) is the share of its fleet. Real SDK clients do not ride along.
# KIT (bin) has the programs shapeshift and machines, and the keys. STATE has a server's data, and RESULTS all that is measured.
# Gather each machine's RESULTS in a directory of its own under DIR, and `machines table DIR NAME` says where the time went.
set -euo pipefail
[ $# -ge 1 ] || { sed -n '2,14s/^# \?//p' "$0" >&2; exit 2; }
kit=${KIT:-bin} state=${STATE:-/var/tmp/shapeshift} results=${RESULTS:-/var/tmp/shapeshift-results} cores=${CORES:-3}
bin=$kit/shapeshift key=$kit/keys/shapeshift.key
read -ra servers <<<"${SERVERS:?name the servers}"
list() { local joined; joined=$(printf "$1," "${servers[@]}"); echo "${joined%,}"; }
export SHAPESHIFT_CA=$kit/keys/ca.crt SHAPESHIFT_URL=$(list https://%s:7400)
scenario=("lab/scenarios/${SCENARIO:-national}.yaml" --auth-key "$key" --loaders 96 --scale "${SCALE:-1}")
mkdir -p "$results"

case $1 in
keys)
	"$bin" cluster certs "${servers[@]}" --dir "$kit/keys"
	cd "$kit/keys" && ../shapeshift token keygen
	;;
serve)
	host=${servers[$2]}
	[ "$2" != 0 ] || [ -d "$state" ] || "$bin" cluster found --data "$state"
	echo "https://$host:7400" >"$results/url"
	GOMEMLIMIT=${GOMEMLIMIT:-$((cores * 3300))MiB} exec taskset -c 0-$((cores - 1)) "$bin" serve --data "$state" --pid-file "$results/pid" \
		--public-url "https://$host:7400" --advertise "$host:7500" --seeds "$(list %s:7500)" --zone $(($2 % 3)) --auth-key "$key.pub" \
		--peer-ca "$SHAPESHIFT_CA" --{peer,tls}-cert="$kit/keys/$host.crt" --{peer,tls}-key="$kit/keys/$host.key" \
		${SERVE_FLAGS:-} >>"$results/server.log" 2>&1
	;;
stop)
	pid=$(cat "$results/pid")
	kill "$pid" && tail --pid "$pid" -s 0.1 -f /dev/null
	;;
watch)
	SHAPESHIFT_TOKEN=$("$bin" token --key "$key" --subject watch --admin) exec "$kit/machines" watch "$results"
	;;
load)
	"$bin" fleet load "${scenario[@]}" --worker "$2" >"$results/load.log" 2>&1
	date +%s >"$results/loaded"
	;;
run)
	"$bin" fleet run "${scenario[@]}" --worker "$2" --meet "$3" --report "$results/$3.json" --timelines "$results/$3.timelines" \
		--set checks.riders=0 --set checks.history_records=5000 --set checks.replicas=0.002 "${@:4}" >"$results/$3.log" 2>&1 &
	echo $! >"$results/pid"
	wait $!
	;;
*)
	echo "there is no step $1" >&2
	exit 2
	;;
esac
