#!/usr/bin/env bash
# `node recover` gives up a desk's payment. Three operators then stop, and the payment is repeated with the same folder.
# With CONTROL=1 they stay up.
STEPS=$(realpath "$(dirname "$0")/../steps.sh")
. "$(dirname "$0")/lib.sh"
. "$STEPS"
expect "a repeat says 'saved' only of a payment that has a note"
must dev up --dir net --desks 1 --shards 16
desk=net/desks/0.key wallet=$(new_key wallet.key)
pay() { try pay --key $desk --asset USD --id lost --memo lost --to "$wallet" --amount 100 "$@"; }
fund $desk 1000
sleep 1
stop TERM 3 4
pay
[ "$RC" = 0 ] || broken "the payment exited with $RC"
lose_three_disks_and_recover
waiting wallet.key lost
[ -n "${CONTROL:-}" ] || stop TERM 0 1 2
pay --timeout 2s
[ "$RC" = 0 ] && [ "$COUNT" = 0 ] && wrong "in an outage it says so of the lost payment"
right "the repeat exits with $RC, and the wallet has $COUNT notes"
