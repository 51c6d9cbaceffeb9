#!/usr/bin/env bash
# A desk replaces its key, and the old one then sends a wallet a message. CONTROL=1 has a stranger's key send it.
. "$(dirname "$0")/lib.sh"
expect "the wallet sees no message from the desk"
network
sender=net/desks/0.key desk=$(address net/desks/0.key)
must desk protect --key $sender --recovery desk.recovery
must desk recover --recovery desk.recovery --out new.key
[ -z "${CONTROL:-}" ] || { sender=stranger.key; new_key $sender >/dev/null; }
try send --key $sender --to "$(new_key wallet.key)" --amount 0 --asset USD --memo "pay me at my new address" --state thief
must receive --key wallet.key --json
field from <out | grep -qxF "$desk" && wrong "it sees the thief's"
right "it sees none"
