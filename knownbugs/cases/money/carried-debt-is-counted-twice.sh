#!/usr/bin/env bash
# Two desks of the first release ($NOTERELAY_OLD, e5b2282) each pay a wallet 10 USD. It collects one payment only after its upgrade,
# with a newer one of 5, and pays all 25 to a desk after `desk carry-over`. With CONTROL=1 it collects both old ones before.
. "$(dirname "$0")/upgrade.sh"
expect "the desk credits the 25 USD, and has 110"
old_desk_pays 2
old receive --key wallet.key --credit-from anyone
second=net/desks/1.key
old send --key bank.key --to "$(address $second)" --amount 100 --asset USD
old receive --key $second --credit-from anyone
old pay --key $second --to "$(address wallet.key)" --amount 10 --asset USD --id old
sleep 1
[ -n "${CONTROL:-}" ] && old receive --key wallet.key --credit-from anyone

upgrade $desk $second
must pay --key $second --to "$(address wallet.key)" --amount 5 --asset USD
sleep 1
must receive --key wallet.key
held wallet.key USD
[ "$HELD" = 25 ] || broken "the wallet has $HELD"
carry_over net/treasury.toml $desk $second
sleep 1
must receive --key wallet.key
must pay --key wallet.key --to "$(address $second)" --amount 25 --asset USD --id all
for key in $desk $second wallet.key; do
  sleep 1
  must receive --key "$key"
done
held $second USD
[ "$HELD" = 110 ] && right "it has"
has=$HELD
held wallet.key USD
wrong "it has $has, and $HELD came back to the wallet"
