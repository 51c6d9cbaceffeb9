#!/usr/bin/env bash
# Each operator has two nodes, and all stop one after another. The last operator's crash and start again before their turn.
# All reboot, and the last three return. With CONTROL=1 nothing crashes.
# It shows if a node is killed before it has saved the stop just before.
. "$(dirname "$0")/shards.sh"
expect "every shard saves notes within 20 s of the start"
must dev up --dir net --desks 1 --nodes-per-operator 2 --shards 16
all_shards_work
for node in {4,3,2,1}.{0,1}; do halt TERM $node; done
control || { halt KILL 0.0 0.1; start 0.0 0.1; sleep 2; }
for node in 0.0 0.1; do halt TERM $node; done
lose_counter {0..4}.{0,1}
start {0,1,2}.{0,1}

works_within 20 && right "it does"
wrong "$UNSAVED of 16 shards refuse them ($REASON)"
