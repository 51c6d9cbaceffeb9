#!/usr/bin/env bash
# Under 04f6aac, operator 0 retires node 1, and adds a node, which is given number 1. Operators 0, 1 and 2 save notes. All lose power, and 1 and 2
# lose their disks. Every machine boots with this release, and the retired one is quicker than its successor. With CONTROL=1 it stays off.
. "$(dirname "$0")/shards.sh"
expect "all 20 saved notes are there, since only two operators lost a disk"
current=$NOTERELAY NOTERELAY=${NOTERELAY_THIRD:-}
must dev up --dir net --desks 1 --nodes-per-operator 2 --shards 32
must node retire --config "$(config 0.1)"
halt TERM 0.1
sleep 20 # for gossip to miss it
read -r listen gossip admin < <(free_addresses 3)
"$NOTERELAY" node add --dir new --key net/operators/0/operator.key --network net/network.toml --join "$(read_setting 0.0 gossip)" \
  --listen $listen --gossip $gossip --admin $admin 2>>new.log &
new=$!
until [ -f new/node.toml ]; do kill -0 $new || broken "no node was added"; sleep 0.1; done
sleep 8
must node ready --config new/node.toml
NOTERELAY=$current
halt KILL {3,4}.{0,1}
works_within 20 || broken "three operators do not serve"
new_key sender.key >/dev/null
for i in {1..20}; do must send --key sender.key --to "$(new_key $i.key)" --amount 1 --asset USD --memo saved; done

kill -KILL $new; wait $new 2>/dev/null
halt KILL 0.0 {1,2}.{0,1}
lose_counter {0..4}.{0,1}
sed -i "s|^runtime = .*|runtime = \"boot\"|" new/node.toml
for node in {1,2}.{0,1}; do rm -rf "$(home $node)/data"; done
nodes=$(echo 0.0 {1..4}.{0,1}); control || nodes+=" 0.1"
start $nodes
sleep 2
"$NOTERELAY" node run --config new/node.toml 2>>new.log &
if ! works_within 40; then
  nr node status --config "$(config 1.1)" 2>&1 | grep -A1 "This node waits"
  for c in new/node.toml $(for node in $nodes; do config $node; done); do "$NOTERELAY" node recover --config $c --timeout 60s 2>/dev/null & done
  works_within 60 || wrong "writes do not resume"
fi
found=0
for i in {1..20}; do waiting $i.key saved; found=$((found + COUNT)); done
[ $found = 20 ] && right "they are"
wrong "only $found are"
