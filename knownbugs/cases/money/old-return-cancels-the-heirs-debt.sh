#!/usr/bin/env bash
# A treasury lists a key that never joins. Release 04f6aac ($NOTERELAY_THIRD) pays it 60 USD, and that desk leaves. The key turns those
# down, but keeps 60 that the heir pays it. It then pays them to Bob. With CONTROL=1 this release makes the first payment.
. "$(dirname "$0")/third.sh"
expect "Bob has the 60 USD"
desk_with_bank
wallet=$(new_key wallet.key) bob=$(new_key bob.key)
name_as_desk wallet.key
[ -z "$CONTROL" ] || OLD=$NOTERELAY
NOTERELAY=$OLD must pay --key $desk --to "$wallet" --amount 60 --asset USD
desk_leaves
fund $heir 20

sed '/^trusted_accounts/d' net/network.toml >untrusting.toml
for _ in $(seq 50); do
  must receive --key wallet.key --network untrusting.toml --credit-from none
  [ -n "$(nr inbox --key $heir --json)" ] && break
done
must pay --key $heir --to "$wallet" --amount 60 --asset USD
arrived wallet.key
must receive --key wallet.key
must receive --key $heir
pays_bob $heir 60
