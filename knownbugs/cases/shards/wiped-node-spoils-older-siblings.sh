#!/usr/bin/env bash
# Only node 0.0, whose `join` is empty, has been upgraded from 04f6aac. It loses its disk, and is back at once. Two other operators are down.
# Its siblings have a majority for their shards. With CONTROL=1 its `join` names a sibling. A race with their gossip.
. "$(dirname "$0")/shards.sh"
expect "its siblings keep their 20 shards"
"${NOTERELAY_THIRD:-}" dev up --dir net --desks 1 --nodes-per-operator 3 --shards 32 >/dev/null 2>&1 || broken "the old network did not start"
control || write_setting 0.0 join "[]"
run() { "$NOTERELAY" node run --config "$(config 0.0)" 2>>new.log & }
halt TERM 0.0; run; all_ready 0.0
all_shards_work; sleep ${PHASE:-2}
halt KILL {3,4}.{0,1,2} 0.0
rm -rf "$(home 0.0)/data"
run
sleep 25
probe
[ $UNSAVED -le 12 ] && right "they do"
wrong "they vote in $(voting_shards 0.1) and $(voting_shards 0.2), and $UNSAVED of 32 shards refuse notes"
