#!/usr/bin/env bash
# A treasury lists a key that never joins. Release 04f6aac ($NOTERELAY_THIRD) pays it 100 USD, which it credits as a wallet.
# After the upgrade it pays them to Bob. With CONTROL=1 the treasury does not list it.
. "$(dirname "$0")/third.sh"
expect "Bob has the 100 USD"
desk_with_bank
wallet=$(new_key wallet.key) bob=$(new_key bob.key)
[ -n "$CONTROL" ] || name_as_desk wallet.key
NOTERELAY=$OLD must pay --key $desk --to "$wallet" --amount 100 --asset USD
arrived wallet.key
NOTERELAY=$OLD must receive --key wallet.key
pays_bob $desk 100
