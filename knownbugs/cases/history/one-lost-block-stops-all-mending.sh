#!/usr/bin/env bash
# Cause: tier/mend.go, takeNext, works only on a chain's first hole, and cannot step over a block that nobody has. So a new disk never gets the
#   later history, which the others can all read. Each later lost disk takes one more copy of that. Nothing can write the block off, so
#   `node ready` and `may-restart` also fail for good at every operator.
# Trigger: one early block of a chain is lost at all operators, which is past the promises. Later one operator loses its disk. CONTROL=1 loses no block.
. "$(dirname "$0")/../lib.sh"; . "$CASES/steps/recovery.sh"; . "$CASES/steps/chains.sh"
expect "a new disk gets all the history that the other operators can read"
must dev up --dir net --desks 1 --tellers 0 --operators 3 --shards 1 --hot-window-s 2 --set-up-only
start 0 1 2; ready 0 1 2 || broken "$FAULTS"
chains 1 100; sleep 10
BEFORE=$(mib archive); [ $BEFORE -ge 25 ] || broken "the history was not archived"
control || for o in 0 1 2; do printf 'bad!' | dd of="$(ls -tr $(home $o)/data/archive/*/*/*.pack | head -n 1)" bs=1 seek=1000 conv=notrunc status=none; done
sleep 6
stop TERM 0; rm -r $(home 0)/data; start 0
try node ready --config "$(config 0)" --timeout 45s
GOT="it has $(mib archive) of $BEFORE MiB, and node ready exits with $RC"
[ $(mib archive) -ge $((BEFORE / 2)) ] && right "$GOT"
wrong "$GOT"
