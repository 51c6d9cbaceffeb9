#!/usr/bin/env bash
# Cause: a wallet's id is bound to its order only on a side chain, which lies in a shard of its own. A recovery can lose that while the payment survives
#   whole, at the teller, the shop and the wallet. `fate` then says that nothing was sent, and the repeat draws a new order, which the teller pays.
# Trigger: operators have two nodes. With 3 and 4 down, wallets pay 100 each. The other three each lose one disk, which has neither the teller, the shop
#   nor a wallet. CONTROL=1: those three lose both their disks.
. "$(dirname "$0")/../lib.sh"; . "$CASES/steps/recovery.sh"
expect "after the runbook's repeats, the shop has 800 from eight wallets"
must dev up --dir net --desks 10 --tellers 1 --shards 16 --nodes-per-operator 2
KEPT=$(node_of net/tellers/0.key)
for SHOP in net/desks/?.key; do [ $(node_of $SHOP) = $KEPT ] && break; done
deposit $SHOP 4000
for n in $(seq 8); do
  until rm -f $n.key; WALLET=$(new_key $n.key); [ $(node_of $n.key) = $KEPT ]; do :; done
  must pay --key $SHOP --to $WALLET --amount 500 --asset USD
done
buy() { for n in $(seq 8); do must pay --key $n.key --state $1 --to "$(address $SHOP)" --amount 100 --asset USD --id order-$n --timeout 20s; done; }
sleep 2
stop KILL 3 4
buy old
sleep 1
stop KILL 0 1 2
rm -r net/operators/[012]/node-$((1 - KEPT))/data
control && rm -r net/operators/[012]/node-$KEPT/data
recover
pid=$(cat net/tellers/host.pid); kill $pid; ended $pid
"$NOTERELAY" teller run --account net/treasury.toml --key net/tellers/0.key --state host 2>host.log &
buy new
sleep 2
must receive --key $SHOP --state new
held $SHOP USD
[ $HELD = 800 ] && right "it has 800"
wrong "it has $HELD"
