#!/usr/bin/env bash
# Two operators are down. Operator 0, whose nodes run 04f6aac, adds a node of this release. With CONTROL=1 only one is down.
. "$(dirname "$0")/shards.sh"
expect "the added node becomes ready"
"${NOTERELAY_THIRD:-}" dev up --dir net --desks 1 --nodes-per-operator 2 --shards 32 >/dev/null 2>&1 || broken "the old network did not start"
all_shards_work
halt KILL 4.{0,1}
control || halt KILL 3.{0,1}
read -r listen gossip admin < <(free_addresses 3)
"$NOTERELAY" node add --dir new --key net/operators/0/operator.key --network net/network.toml --join "$(read_setting 0.0 gossip)" \
  --listen "$listen" --gossip "$gossip" --admin "$admin" 2>new.log &
sleep 15
try node ready --config new/node.toml --timeout 20s
[ $RC = 0 ] && right "it does"
wrong "$(head -n 1 err)"
