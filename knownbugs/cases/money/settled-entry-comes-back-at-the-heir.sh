#!/usr/bin/env bash
# Cause: client/internal/upgrade/review.go adds an entry for each Departed x Joined, also for a desk that left after it had converted,
#   and had made, settled or handed over its own entry. The heir cannot see that settlement.
# Trigger: under 31ef0d4c the payer settles its no_debt entry, pays the party, and leaves to an elder. CONTROL=1: it stays. TO=31ef0d4c leaves the upgrade out.
. "$(dirname "$0")/../lib.sh"; . "$CASES/steps/tellers.sh"; . "$CASES/steps/releases.sh"
expect "an entry that was settled under 31ef0d4c does not come back"
use 04f6aac
must dev up --dir net --desks 1 --shards 16
for k in fx loans heir; do must account card --role desk --name $k --key $k.key --out $k.card; done
must account card --role auditor --name audit --key audit.key --out audit.card
rm net/treasury.toml
must account found --name mutual --out net/treasury.toml fx.card loans.card heir.card audit.card
ID=$(cat out err | grep -om1 '[0-9a-f]\{64\}') BANK=$(new_key bank.key) BANK_KEY=bank.key DESKS="fx.key loans.key heir.key"
as fx.key join --expect $ID; as heir.key join --expect $ID
deposit fx.key 1000 --credit-from "$BANK"
must pay --key fx.key --to "$(address loans.key)" --amount 400 --asset USD --id float
arrived loans.key

nodes_to 31ef0d4c
must receive --key fx.key
as loans.key join --expect $ID
must account card --role teller --name north --key tellers --out tellers.card --count 2
change "$DESKS" --add tellers.card --threshold 1
must network trust --account net/treasury.toml --key fx.key
"$NOTERELAY" teller run --account net/treasury.toml --key tellers --expect $ID --state host 2>host.log & HOST=$!
settle() { for _ in 1 2 3; do for key in $DESKS; do must receive --key $key; done; sleep 1; done; }
settle
must desk suspense --key fx.key --json
must desk suspense --key fx.key --settle "$(field id <out)" --to balance
must pay --key fx.key --to "$(address loans.key)" --amount 400 --asset USD --id float-again
settle
if [ -z "${CONTROL:-}" ]; then
  signed loans.key --remove "$(address fx.key)"
  must account hand-over --key fx.key --to "$(address heir.key)"
  DESKS="loans.key heir.key"; settle
  as fx.key sign --change $CHANGE --out $CHANGE.9; as fx.key apply --change $CHANGE $CHANGE.*
fi

nodes_to ${TO:-new}; rehost; settle
holds loans.key 400 || broken "the party has $HELD"
for key in $DESKS; do
  must desk suspense --key $key --json
  [ ! -s out ] || wrong "the party has its 400 USD, but $key has a new entry: $(field why <out | cut -c215-330)"
done
right "no desk has an entry"
