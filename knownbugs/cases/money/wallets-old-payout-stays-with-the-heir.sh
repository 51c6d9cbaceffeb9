#!/usr/bin/env bash
# Under release 04f6aac ($NOTERELAY_THIRD), a desk passes a wallet's 100 USD on to a bank that it lists. It hands over with an empty
# state folder, and leaves. The bank turns the payout down, and the heir lists the bank. CONTROL=1 hands over with the folder that paid.
. "$(dirname "$0")/third.sh"
expect "the wallet has its 100 USD again"
desk_with_bank
new_key wallet.key >/dev/null
NOTERELAY=$OLD must pay --key $desk --to "$(address wallet.key)" --amount 100 --asset USD
arrived wallet.key
must receive --key wallet.key
must pay --key wallet.key --to "$bank" --amount 100 --asset USD
arrived $desk
NOTERELAY=$OLD must receive --key $desk

[ -n "$CONTROL" ] || export NOTERELAY_STATE=$WORK/empty
desk_leaves
payout_comes_back
[ "$HELD" = 0 ] || wrong "the heir has them"
arrived wallet.key
must receive --key wallet.key
held wallet.key USD
[ "$HELD" = 100 ] && right "it has"
wrong "nobody has them"
