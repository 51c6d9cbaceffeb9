#!/usr/bin/env bash
# A treasury lists a key that never joins. Release 04f6aac ($NOTERELAY_THIRD) passes a wallet's 100 USD on to it. That desk hands over with an
# empty state folder, and leaves. The key turns the payment down, and the heir lists the key. CONTROL=1 hands over with the folder that paid.
. "$(dirname "$0")/third.sh"
expect "the wallet has its 100 USD again"
desk_with_bank
wallet=$(new_key wallet.key) shop=$(new_key shop.key)
name_as_desk shop.key
NOTERELAY=$OLD must pay --key $desk --to "$wallet" --amount 100 --asset USD
arrived wallet.key
must receive --key wallet.key
must pay --key wallet.key --to "$shop" --amount 100 --asset USD
arrived $desk
NOTERELAY=$OLD must receive --key $desk

[ -n "$CONTROL" ] || export NOTERELAY_STATE=$WORK/empty
desk_leaves
sed '/^trusted_accounts/d' net/network.toml >untrusting.toml
for _ in $(seq 50); do
  must receive --key shop.key --network untrusting.toml --credit-from none
  [ -n "$(nr inbox --key $heir --json)" ] && break
done
arrived $heir
must receive --key $heir
must receive --key $heir --credit-from "$shop"
held $heir USD
[ "$HELD" = 0 ] || wrong "the heir has them"
arrived wallet.key
must receive --key wallet.key
held wallet.key USD
[ "$HELD" = 100 ] && right "it has"
wrong "nobody has them"
