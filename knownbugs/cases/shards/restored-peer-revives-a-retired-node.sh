#!/usr/bin/env bash
# Node 1.0 is backed up. Node 0.1 then retires, with every node up. All lose power, node 0.0 loses its disk, and node 1.0
# restores its backup. With CONTROL=1 the backup is made after the retirement.
. "$(dirname "$0")/shards.sh"
expect "every shard saves notes within 90 s of the start of every node that has not retired"
must dev up --dir net --desks 1 --nodes-per-operator 2 --shards 32
all_shards_work
sleep 12
back_up() { halt TERM 1.0; cp -a "$(home 1.0)/data" backup; start 1.0; all_ready 1.0; }
control || back_up
must node retire --config "$(config 0.1)"
halt TERM 0.1
for _ in 1 2 3 4 5; do sleep 5; all_shards_work; done
control && back_up
nodes=$(echo 0.0 {1..4}.{0,1})
halt KILL $nodes
lose_counter $nodes
rm -rf "$(home 0.0)/data" "$(home 1.0)/data"
mv backup "$(home 1.0)/data"
start $nodes
works_within 90 && right "it does"
wrong "$UNSAVED of 32 shards refuse them ($(nr node status --config "$(config 0.0)" 2>&1 | grep "This node waits"))"
