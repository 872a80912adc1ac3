#!/usr/bin/env bash
# Usage: write.sh LULL ARCHIVE
# Runs a small fleet with one release of lull. The archive gets its daemons' files, and in
# shown/ what that release printed. An archive is written once, and never again.
set -eu
lull=$(realpath "$1") archive=$(realpath "$2") work=$(mktemp -d)
cd "$(dirname "$0")/till"
"$lull" build --debug-main -trimpath -buildvcs=false -o "$work/till" .
cd "$work"
mkdir shown
as() { LULL_HOME=$work/$1 "$lull" "${@:2}"; }
# A snapshot has its processes' environment, so they get none.
start() { env -i LULL_HOME="$work/$1" "$lull" "${@:2}" >>log 2>&1 & sleep 1; }
send() { curl -s "http://$(cat "$1")/${3:+$(cat "$3")}?$2" >>log; }

start coordinator coordinator --listen 127.0.0.1:0
coordinator=$!
for host in h1 h2; do
	start $host agent --name $host --join "$(as coordinator invite --host)"
	agents="${agents-} $!"
	start $host run --group till --name till-$host -- ./till $host.address
	services="${services-} $!"
done
for user in ada eve; do as $user login "$(as coordinator invite --user $user)"; done
as coordinator revoke eve

as ada break till main.price --if 'word == "stop"'
send h1.address stop h2.address &
as ada wait
as ada stack
as ada continue
as ada clear --all
as ada break till main.price --record 1
send h1.address kept h2.address
sleep 2
snapshot=$(as ada hits --json | jq -r '.hits[] | select(.kind == "snapshot").id')
as ada save --hit "$snapshot" saved.lull
# Hits that an agent is not there to copy are stored as a bundle, which makes the format 4.
burst=$(as coordinator break till main.price --log 'burst {word}' --json | jq .id)
away=$(as coordinator status --json | jq '.hosts[] | select(.name == "h1").agent_pid')
kill -STOP "$away"
send h1.address "[1-60]"
kill -CONT "$away"
sleep 3
as coordinator clear "$burst"
as ada break till main.price --capture --for 168h
as coordinator break till main.price --log 'priced {word} at {o.Prices}' --for 168h
as ada break till main.price --capture --hit-count '% 3' --for 168h
for word in one two three four; do
	send h1.address $word h2.address
	sleep 0.3
	send h1.address $word
	sleep 0.3
done
sleep 1

for command in hits breakpoints audit; do as coordinator $command --json >shown/$command.json; done
for command in steps goroutines tree; do as ada $command --hit "$snapshot" --json >shown/$command.json; done
for id in $(grep -ohE '[0-9a-f]{12}-[0-9]+' shown/{hits,steps}.json | sort -u); do
	if as coordinator stack --hit "$id" --locals --json >stack.json 2>>log; then
		jq 'del(.address)' stack.json >"shown/$id.stack.json" # the coordinator's is not stored
		as coordinator print --hit "$id" --json o >"shown/$id.print.json"
	fi
done
kill $coordinator && wait $coordinator
start coordinator coordinator --listen 127.0.0.1:0 # after a restart, a snapshot's expiry follows its file's time
coordinator=$!
sleep 3
as coordinator snapshots --json | jq 'del(.snapshots[].backup)' >shown/snapshots.json
kill $agents && wait $agents
kill $coordinator && wait $coordinator
kill $services
truncate -s 0 coordinator/builds/* # the saved file has the same bytes, and the test puts them back
tar --format=posix -czf "$archive" --owner=0 --group=0 shown coordinator/{coordinator.db,identity.pem,builds,snapshots} h?/agent.db {ada,eve}/login saved.lull
rm -r "$work"
