#!/usr/bin/env bash
# Under 04f6aac ($NOTERELAY_THIRD) desk 1 pays all that it has out to its bank. After the upgrade it leaves, with an heir only if the
# program asks for one. The bank then turns the payout down. Desk 0 lists the bank. With CONTROL=1 the new program pays out.
. "$(dirname "$0")/leaving.sh"
expect "desk 0 holds the 100 USD"
OLD=${NOTERELAY_THIRD:-}; [ -x "$OLD" ] || broken "NOTERELAY_THIRD is no build of 04f6aac"
network 2
leaver=net/desks/1.key heir=net/desks/0.key bank=$(new_key bank.key)
grep -v trusted_accounts net/network.toml >bank.toml
must receive --key $heir --credit-from "$bank"
NEW=$NOTERELAY; [ -n "${CONTROL:-}" ] || NOTERELAY=$OLD
must send --key bank.key --to "$(address $leaver)" --amount 100 --asset USD
must receive --key $leaver --credit-from "$bank"
must pay --key $leaver --to "$bank" --amount 100 --asset USD
NOTERELAY=$NEW
remove net/treasury.toml $leaver $heir
for _ in 1 2 3; do sleep 1; must receive --key bank.key --network bank.toml --credit-from none; done
gather 100 $heir bank.key
[ $SUM = 100 ] || wrong "desk 0 and the bank hold $SUM"
right "it does"
