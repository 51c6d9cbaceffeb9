#!/usr/bin/env bash
# Operators 0 and 1 retire node 0, and keep one node, whose `join` names it, as `node add` writes it. All lose power, and those two
# lose their disks. With CONTROL=1 they retire node 1 and keep node 0, whose `join` is just as stale.
. "$(dirname "$0")/shards.sh"
expect "every shard saves notes within 75 s of the start of every node that has not retired"
must dev up --dir net --desks 1 --nodes-per-operator 2 --shards 16
gone=0 kept=1; control && gone=1 kept=0
for o in 0 1; do
  write_setting $o.$kept join "[\"$(read_setting $o.$gone gossip)\"]"
  must node retire --config "$(config $o.$gone)"
  halt TERM $o.$gone
done
for _ in 1 2 3; do sleep 5; all_shards_work; done
nodes=$(echo {0,1}.$kept {2,3,4}.{0,1})
halt KILL $nodes
lose_counter $nodes
rm -rf "$(home 0.$kept)/data" "$(home 1.$kept)/data"
start $nodes
works_within 75 && right "it does"
said="$UNSAVED of 16 shards refuse them ($(nr node status --config "$(config 0.$kept)" 2>&1 | grep -A1 "This node waits"))"
halt TERM 0.$kept; write_setting 0.$kept join "[]"; start 0.$kept
works_within 30 && wrong "$said, until one of the two is restarted with an empty join"
wrong "$said"
