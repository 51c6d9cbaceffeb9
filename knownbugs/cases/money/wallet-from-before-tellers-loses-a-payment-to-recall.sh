#!/usr/bin/env bash
# Cause: a teller knows of a use only by an open account or a sign of use, and a release before tellers left neither, though its chain shows it.
# Trigger: the payee has run `receive` under 871c664, and has not upgraded within the claim period. CONTROL=1: it runs `balance` after the upgrade.
#   TO=31ef0d4c upgrades to that release.
. "$(dirname "$0")/../lib.sh"; . "$CASES/steps/tellers.sh"; . "$CASES/steps/releases.sh"
expect "a payment to a wallet that has used its key cannot be recalled"
DESK=net/desks/0.key BANK_KEY=funder.key
use 871c664
must dev up --dir net --desks 1 --shards 16
new_key funder.key >/dev/null; deposit $DESK 1000
for key in payer.key payee.key; do
  must pay --key $DESK --to "$(new_key $key)" --amount 500 --asset USD --id $key; arrived $key; must receive --key $key
done
rent() { must pay --key payer.key --to "$(address payee.key)" --amount 200 --asset USD --id rent; }
use ${TO:-new}; upgrade $DESK --claim-period 2s
swept() { must receive --key $DESK --credit-from none; held tellers/0.key USD; holds tellers/1.key $((1000 - HELD)); }
soon swept || broken "the desk did not sweep"
must receive --key payer.key
rent
[ -z "${CONTROL:-}" ] || must balance --key payee.key
sleep 4
try fate --key payer.key --id rent; FATE=$(cut -d' ' -f1,4- out)
try recall --key payer.key --id rent; RECALL=$RC
soon holds payee.key 700 && right "recall exits with $RECALL, and the payee has 700"
wrong "fate says '$FATE', recall exits with $RECALL, and the payee has $HELD of 700"
