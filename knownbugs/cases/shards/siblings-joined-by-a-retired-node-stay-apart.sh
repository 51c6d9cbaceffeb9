#!/usr/bin/env bash
# Nodes 0.1 and 0.2 have node 0.0 as their `join`, as `node add` writes it. Node 0.0 retires. All lose power, and those two lose their disks.
# With CONTROL=1 their `join` names each other.
. "$(dirname "$0")/shards.sh"
expect "every shard saves notes within 80 s of the start of every node that has not retired"
must dev up --dir net --desks 1 --nodes-per-operator 3 --shards 32
joins() { write_setting $1 join "['$(read_setting $2 gossip)']"; }
join_each_other() { joins 0.1 0.2; joins 0.2 0.1; }
all_shards_work
must node retire --config "$(config 0.0)"
halt TERM 0.0
for _ in 1 2 3 4 5; do sleep 5; all_shards_work; done
nodes=$(echo 0.{1,2} {1..4}.{0,1,2})
halt KILL $nodes
lose_counter $nodes
for node in 0.1 0.2; do joins $node 0.0; rm -rf "$(home $node)/data"; done
control && join_each_other
start $nodes
works_within 80 && right "it does"
said="$UNSAVED of 32 shards refuse them"
halt TERM 0.1 0.2; join_each_other; start 0.1 0.2
works_within 30 && wrong "$said, until each node's join names the other"
wrong "$said"
