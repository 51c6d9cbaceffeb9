#!/usr/bin/env bash
# Operator 4 has two nodes, and is replaced by an operator with one. Two others lose power before the new holder has caught up.
# With CONTROL=1 they lose none.
. "$(dirname "$0")/shards.sh"
expect "every shard saves notes within 20 s of the start"
must dev up --dir net --desks 1 --nodes-per-operator 2 --shards 32
all_shards_work
sleep 3 # for the peers to see who votes
read -r seed admin < <(free_addresses 2)
must operator new --dir next --name next --seed "$seed" --listen "$seed" --admin "$admin"
cp net/network.toml next/
must seat propose --network next/network.toml --replace 4 --card next/card.toml --out handover
id=$(sed -n 's/^Its id is //p' out)
for signer in 0 1 2; do must seat sign --config "$(config $signer.0)" --handover handover --expect "$id"; done
must seat take --network next/network.toml --handover handover
sed -i "s|^runtime = .*|runtime = 'boot'|; s|^shares_machine = .*|shares_machine = true|" next/node.toml

dark=$(echo {0,1}.{0,1})
halt TERM 4.0 4.1
halt KILL $dark
control || lose_counter $dark
"$NOTERELAY" node run --config next/node.toml 2>next/node.log &
start $dark

works_within 20 && right "it does"
wrong "$UNSAVED shards refuse them ($(nr node status --config next/node.toml 2>&1 | grep 'This node waits'))"
