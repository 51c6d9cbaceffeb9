#!/usr/bin/env bash
# The first release ($NOTERELAY_OLD, e5b2282) pays a wallet 10 USD. After the upgrade the desk replaces its key, and then runs `desk tally`
# with the only state folder that it ever used. With CONTROL=1 it keeps its key.
. "$(dirname "$0")/upgrade.sh"
expect "the desk can tally, so that the balances can be carried over"
old_desk_pays 1
upgrade $desk
if [ -z "${CONTROL:-}" ]; then
  must desk recover --recovery net/desks/0.recovery --out second.key
  desk=second.key
fi
must receive --key $desk --credit-from none
try desk tally --key $desk --account net/treasury.toml --out desk.tally
[ "$RC" = 0 ] && right "it can"
wrong "it exits with $RC: $(head -n 1 err)"
