#!/usr/bin/env bash
# Operator 0 retires its last node and switches it off. Later all lose power, and node 0.0 comes back with an empty disk.
# Every node in service is up, and one disk is lost. With CONTROL=1 no node retires. NODES=3 gives each operator three.
. "$(dirname "$0")/shards.sh"
expect "every shard saves notes within 30 s of the start, with a grace of 3 s"
last=$((${NODES:-2} - 1))
nodes=$(for o in 0 1 2 3 4; do seq -f "$o.%g" 0 $last; done)
must dev up --dir net --desks 1 --nodes-per-operator $((last + 1))
halt TERM $nodes
for node in $nodes; do write_setting $node grace_seconds 3; done
must dev up --dir net
works_within 20 || broken "the network did not start"
if ! control; then must node retire --config "$(config 0.$last)"; halt TERM 0.$last; nodes=${nodes/0.$last/}; fi
all_shards_work
halt KILL $nodes
lose_counter $nodes
rm -rf "$(home 0.0)/data"
for node in $nodes; do nr dev start --dir net --operator ${node%.*} --node ${node#*.} >/dev/null 2>&1 & done; wait
works_within 30 && right "it does"
stopped=$UNSAVED
grep '^seeds' "$(config 0.0)"
said=$(nr node status --config "$(config 0.0)" 2>&1 | grep 'This node waits')
rm -rf "$(home 0.$last)/data"; start 0.$last
works_within 20 && echo "Starting the retired node on an empty disk ends the wait." || echo "Starting the retired node does not help."
wrong "$stopped of 1024 shards refuse them ($said)"
