#!/usr/bin/env bash
# A treasury's only founder replaces its key, and the old one then signs a directory. CONTROL=1 has a stranger's key sign.
. "$(dirname "$0")/lib.sh"
expect "wallets would not believe that directory"
network
signer=net/desks/0.key
must account card --role desk --name "Harbour branch" --key $signer --out harbour.card
must desk protect --key $signer --recovery desk.recovery
must desk recover --recovery desk.recovery --out new.key
[ -z "${CONTROL:-}" ] || { signer=stranger.key; new_key $signer >/dev/null; }
must directory draft --account net/treasury.toml --asset USD=2 --out directory.json harbour.card
try directory sign --key $signer directory.json
try directory show directory.json
[ "$RC" = 0 ] && wrong "they would"
right "they would not"
