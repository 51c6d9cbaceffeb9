#!/usr/bin/env bash
# A stranger sends 16,384 made-up assets to a key that credits anyone. Another sender, who is not listed, then deposits USD.
# CONTROL=1 has the stranger send one.
. "$(dirname "$0")/lib.sh"
expect "the deposit is credited"
network
new_key wallet.key >/dev/null
junk wallet.key "$([ -n "${CONTROL:-}" ] && echo 1 || echo 16384)"
must receive --key wallet.key --credit-from anyone
fund wallet.key 100
held wallet.key USD
[ "$HELD" = 100 ] && right "it is"
wrong "$(head -c 200 err)"
