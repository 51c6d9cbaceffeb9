#!/usr/bin/env bash
# Cause: client/upgrade_review.go, mustReview, reviews only a chain that has had to sweep. A payer that has left is never reviewed, and nor is
#   its heir if that joined under 31ef0d4c. So nobody makes the entry that survey.go makes for a departed desk.
# Trigger: 04f6aac pays 400 USD to a listed desk, which joins under 31ef0d4c. The payer then leaves to it. CONTROL=1: the payer stays.
. "$(dirname "$0")/../lib.sh"; . "$CASES/steps/tellers.sh"; . "$CASES/steps/releases.sh"
expect "the desks hold the deposit of 1000 USD, or a suspense list has an entry for the rest"
use 04f6aac
must dev up --dir net --desks 1 --shards 16
for k in fx loans; do must account card --role desk --name $k --key $k.key --out $k.card; done
must account card --role auditor --name audit --key audit.key --out audit.card
rm net/treasury.toml
must account found --name mutual --out net/treasury.toml fx.card loans.card audit.card
ID=$(cat out err | grep -om1 '[0-9a-f]\{64\}') BANK=$(new_key bank.key) BANK_KEY=bank.key DESKS="fx.key loans.key"
as fx.key join --expect $ID
deposit fx.key 1000 --credit-from "$BANK"
must pay --key fx.key --to "$(address loans.key)" --amount 400 --asset USD --id float
arrived loans.key

nodes_to 31ef0d4c
as loans.key join --expect $ID
must account card --role teller --name north --key tellers --out tellers.card --count 2
change "$DESKS" --add tellers.card --threshold 1
must network trust --account net/treasury.toml --key fx.key
"$NOTERELAY" teller run --account net/treasury.toml --key tellers --expect $ID --state host 2>host.log & HOST=$!
settle() { for _ in 1 2 3; do for key in $DESKS; do must receive --key $key; done; sleep 1; done; }
settle
if [ -z "${CONTROL:-}" ]; then
  signed loans.key --remove "$(address fx.key)"
  must account hand-over --key fx.key --to "$(address loans.key)"
  DESKS=loans.key; settle
  as fx.key sign --change $CHANGE --out $CHANGE.9; as fx.key apply --change $CHANGE $CHANGE.*
fi

nodes_to new; rehost; settle
TOTAL=0 ENTRIES=0
for key in $DESKS tellers/*.key; do
  held $key USD; must desk suspense --key $key --json
  TOTAL=$((TOTAL + HELD)) ENTRIES=$((ENTRIES + $(wc -l <out)))
done
[ $TOTAL = 1000 ] || [ $ENTRIES != 0 ] || wrong "they hold $TOTAL, and no suspense list has an entry"
right "they hold $TOTAL, with $ENTRIES entries"
