#!/usr/bin/env bash
# Cause: client/outbox_left.go settles only a note that the closed chain never had. One that it holds and never consumed stays in doubt. 31ef0d4c has this too.
# Trigger: a deposit is saved, its desk is abandoned, and the bank repeats the id from another folder. CONTROL=1: the desk receives it first.
. "$(dirname "$0")/../lib.sh"; . "$CASES/steps/tellers.sh"
expect "the repeat of a saved deposit is not in doubt while all operators are up"
must dev up --dir net --desks 2 --tellers 1 --shards 16
DESK=net/desks/0.key LOST=net/desks/1.key
change "$DESK $LOST" --threshold 1
send() { try send --key net/bank.key --to "$(address $LOST)" --amount 500 --asset USD --id deposit --state $1; }
send first; [ $RC = 0 ] || broken "send exits with $RC"
[ -z "${CONTROL:-}" ] || must receive --key $LOST
signed $DESK --remove "$(address $LOST)"; as $DESK apply --change $CHANGE $CHANGE.* --abandon
for _ in 1 2 3; do sleep 1; send second; [ $RC = 4 ] || right "it exits with $RC"; done
wrong "each exits with 4: $(head -n 1 err)"
