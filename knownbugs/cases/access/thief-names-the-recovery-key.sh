#!/usr/bin/env bash
# A desk has no recovery key, and the thief of its key names one before its owner does. CONTROL=1 leaves the thief out.
. "$(dirname "$0")/lib.sh"
expect "the owner can name a recovery key, and replace the desk's key"
network
cp net/desks/0.key stolen.key
[ -n "${CONTROL:-}" ] || try desk protect --key stolen.key --recovery thief.recovery --state thief
try desk protect --key net/desks/0.key --recovery owner.recovery
[ "$RC" = 0 ] && try desk recover --recovery owner.recovery --out new.key
[ "$RC" = 0 ] && right "it can"
wrong "$(head -c 200 err)"
