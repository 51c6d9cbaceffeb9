#!/usr/bin/env bash
# Under release 04f6aac ($NOTERELAY_THIRD), a desk pays 100 USD out to a bank that it lists, hands over and leaves. The bank turns the
# payout down. The upgraded heir receives, and then lists the bank. With CONTROL=1 it lists the bank first.
. "$(dirname "$0")/third.sh"
expect "the heir has the 100 USD"
desk_with_bank
NOTERELAY=$OLD must pay --key $desk --to "$bank" --amount 100 --asset USD
NOTERELAY=$OLD desk_leaves

[ -z "$CONTROL" ] || must receive --key $heir --credit-from "$bank"
payout_comes_back
[ "$HELD" = 100 ] && right "it has"
held bank.key USD
wrong "it has none, and the bank has $HELD"
