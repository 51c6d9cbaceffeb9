#!/usr/bin/env bash
# An upgrade from 04f6aac has reached every node but 0.0. All lose power, and node 0.1 loses its disk. With CONTROL=1 node 0.0 is upgraded too.
. "$(dirname "$0")/shards.sh"
OLD=${NOTERELAY_THIRD:-} nodes=$(echo {0..4}.{0,1})
run() { "$1" node run --config "$(config $2)" 2>>"$(home $2)/node.log" & }
expect "every shard saves notes within 80 s of the start of all ten nodes"
"$OLD" dev up --dir net --desks 1 --nodes-per-operator 2 --shards 32 >/dev/null 2>&1 || broken "the old network did not start"
upgraded=${nodes#0.0}; control && upgraded=$nodes
for node in $upgraded; do halt TERM $node; run "$NOTERELAY" $node; all_ready $node; done
all_shards_work
halt KILL $nodes
lose_counter $nodes
rm -rf "$(home 0.1)/data"
control || run "$OLD" 0.0
for node in $upgraded; do run "$NOTERELAY" $node; done
works_within 80 && right "it does"
said="$UNSAVED of 32 shards refuse them ($(nr node status --config "$(config 0.1)" 2>&1 | grep "This node waits"))"
halt TERM 0.0; run "$NOTERELAY" 0.0
works_within 20 && wrong "$said, until node 0.0 is upgraded"
wrong "$said"
