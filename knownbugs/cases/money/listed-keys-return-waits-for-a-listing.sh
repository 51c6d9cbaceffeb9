#!/usr/bin/env bash
# A treasury lists a key that never joins. Release 04f6aac ($NOTERELAY_THIRD) pays it 10 USD, which it collects. This release pays it 80 more.
# The key spends the 10 at the desk, and turns the 80 down. With CONTROL=1 this release makes the first payment.
. "$(dirname "$0")/third.sh"
expect "the desk has its 100 USD again"
desk_with_bank
wallet=$(new_key wallet.key)
name_as_desk wallet.key
[ -z "$CONTROL" ] || OLD=$NOTERELAY
NOTERELAY=$OLD must pay --key $desk --to "$wallet" --amount 10 --asset USD
arrived wallet.key
must receive --key wallet.key
must pay --key $desk --to "$wallet" --amount 80 --asset USD
must pay --key wallet.key --to "$(address $desk)" --amount 10 --asset USD
arrived $desk
must receive --key $desk

sed "/^trusted_accounts/d" net/network.toml >untrusting.toml
arrived wallet.key
must receive --key wallet.key --network untrusting.toml --credit-from none
arrived $desk
must receive --key $desk
held $desk USD
[ "$HELD" = 100 ] && right "it has"
said="it has $HELD, and its inbox lists $(nr inbox --key $desk --json | wc -l)"
must receive --key $desk --credit-from "$wallet"
held $desk USD
wrong "$said. Once it lists the key, it has $HELD"
