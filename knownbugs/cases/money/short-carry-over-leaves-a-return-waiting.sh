#!/usr/bin/env bash
# The first release ($NOTERELAY_OLD, e5b2282) pays a wallet 10 USD. Without collecting them, the wallet deposits 4 of its own, which the tally
# takes for spending. After the upgrade and `desk carry-over` it turns the 10 down. With CONTROL=1 the bank deposits the 4.
. "$(dirname "$0")/upgrade.sh"
expect "the desk has 104 USD"
old_desk_pays 1
[ -n "${CONTROL:-}" ] && depositor=bank.key || depositor=wallet.key
old send --key $depositor --to "$(address $desk)" --amount 4 --asset USD
old receive --key $desk --credit-from anyone

upgrade $desk
carry_over net/treasury.toml $desk
wallet_turns_down
must receive --key $desk
held $desk USD
[ "$HELD" = 104 ] && right "it has"
wrong "it has $HELD, and $(nr inbox --key $desk --json | wc -l) in its inbox"
