#!/usr/bin/env bash
# Cause: a node whose durable counter matches its disk votes after 2 s, if fewer than three others vote (journal/durable-counter.md).
# Trigger: with operators 3 and 4 down, a payment is saved. All lose power. Operator 0 is restored from a snapshot of its whole machine,
#   and starts with 3 and 4. CONTROL=1: the snapshot leaves the counter out.
. "$(dirname "$0")/../lib.sh"; . "$CASES/steps/tellers.sh"
expect "the desk cannot pay its 100 USD a second time"
must dev up --dir net --desks 1 --tellers 0 --shards 16
DESK=net/desks/0.key BANK=$(address net/bank.key)
for o in 0 1 2 3 4; do
  stop TERM $o; mkdir "$(home $o)/counter"
  sed -i "s|^durable_counter = .*|durable_counter = 'counter'|" "$(config $o)"
  start $o; ready $o || broken "$FAULTS"
done
deposit $DESK 100
sleep 1
stop KILL 3 4 2>/dev/null
mkdir snapshot; kill -STOP $(pids 0); sleep 0.3; cp -a "$(home 0)"/{data,counter} snapshot; kill -CONT $(pids 0)
must pay --key $DESK --to "$BANK" --amount 100 --asset USD --id first --timeout 20s
stop KILL 0 1 2 2>/dev/null
rm -r "$(home 0)/data"; mv snapshot/data "$(home 0)"
[ -n "${CONTROL:-}" ] || cp snapshot/counter/* "$(home 0)/counter" # into the same files, as an image of the volume has them
reboot 0 1 2 3 4; start 0 3 4
sleep 5
try pay --key $DESK --state standby --to "$BANK" --amount 100 --asset USD --id second --timeout 15s
[ $RC = 0 ] && wrong "both payments of 100 are saved"
right "the second exits with $RC"
