#!/usr/bin/env bash
# Cause: `node recover` merges each shard by itself, so the advices of a teller's lost transitions survive in the wallet's mailbox.
#   The teller uses their numbers again, and View.hear (internal/money/wallet.go) ignores its new advices.
# Trigger: operators have two nodes. With 3 and 4 down, a wallet pays 4 x 100 of its 500. The other three each lose the one disk that has the teller's
#   and the shop's shards. All follow the runbook, and the teller restarts. CONTROL=1: those three lose both their disks.
. "$(dirname "$0")/../lib.sh"; . "$CASES/steps/recovery.sh"
expect "a wallet whose four payments were lost, and that is then paid 7, and pays 300, shows 207"
must dev up --dir net --desks 10 --tellers 1 --shards 16 --nodes-per-operator 2
LOST=$(node_of net/tellers/0.key)
for SHOP in net/desks/?.key; do [ $(node_of $SHOP) = $LOST ] && break; done
until rm -f wallet.key; WALLET=$(new_key wallet.key); [ $(node_of wallet.key) != $LOST ]; do :; done
deposit $SHOP 1000
must pay --key $SHOP --to $WALLET --amount 500 --asset USD
sleep 2
stop KILL 3 4
for n in 1 2 3 4; do must pay --key wallet.key --to "$(address $SHOP)" --amount 100 --asset USD --id lost-$n --timeout 20s; done
sleep 1
stop KILL 0 1 2
rm -r net/operators/[012]/node-$LOST/data
control && rm -r net/operators/[012]/node-$((1 - LOST))/data
recover
pid=$(cat net/tellers/host.pid); kill $pid; ended $pid
"$NOTERELAY" teller run --account net/treasury.toml --key net/tellers/0.key --state host 2>host.log &
must pay --key $SHOP --state new --to $WALLET --amount 7 --asset USD --timeout 20s
sleep ${WAIT:-3}
must receive --key wallet.key --state new
must receive --key $SHOP --state new
held $SHOP USD; [ $HELD = 493 ] || broken "the shop has $HELD"
try pay --key wallet.key --state new --to "$(address $SHOP)" --amount 300 --asset USD --id next --timeout 20s
held wallet.key USD
[ $RC/$HELD = 0/207 ] && right "it paid, and has 207 left"
grep -q 'may_be_old":true' balance.json && right "it is marked as old"
wrong "the wallet shows $HELD from a new state folder, with no warning; its payment exited with $RC"
