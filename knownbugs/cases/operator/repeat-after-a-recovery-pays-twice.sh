#!/usr/bin/env bash
# Cause: `node recover` merges each shard by itself, so it can keep a payment's note (the payee's shard) and lose its debit (the payer's).
#   `fate` and the repeat look only in the payer's chain, and the repeat draws a new note id.
# Trigger: operators have two nodes. With 3 and 4 down, a desk pays 400. The other three each lose the one disk that has the payer's shard.
#   All follow the runbook, but the payer's old state folder is not asked. CONTROL=1: those three lose both their disks.
. "$(dirname "$0")/../lib.sh"; . "$CASES/steps/recovery.sh"
expect "after the runbook's repeat, the payee has 400 and the two desks have 1000"
must dev up --dir net --desks 10 --tellers 0 --shards 16 --nodes-per-operator 2
A= B=
for key in net/desks/?.key; do [ $(node_of $key) = 0 ] && A=$key || B=$key; [ -z "$A" -o -z "$B" ] || break; done
[ -n "$A" -a -n "$B" ] || broken "all desks are on one node"
deposit $A 1000
sleep 1
stop KILL 3 4
must pay --key $A --to "$(address $B)" --amount 400 --asset USD --id invoice-1 --timeout 20s
sleep 2
stop KILL 0 1 2
rm -r net/operators/[012]/node-0/data
control && rm -r net/operators/[012]/node-1/data
recover
try fate --key $A --id invoice-1 --state new
FATE=$(cat out err | head -n 1)
must pay --key $A --state new --to "$(address $B)" --amount 400 --asset USD --id invoice-1 --timeout 20s
sleep 2
must receive --key $B
held $A USD; PAYER=$HELD; held $B USD
GOT="the payer has $PAYER and the payee $HELD; before the repeat, fate said: $FATE"
[ $PAYER/$HELD = 600/400 ] && right "$GOT"
wrong "$GOT"
