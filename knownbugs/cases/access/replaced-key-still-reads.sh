#!/usr/bin/env bash
# A desk's key is replaced with `desk recover`. The old key then asks for the treasury's root.
. "$(dirname "$0")/lib.sh"
expect "the replaced key cannot read the root"
network 2
cp net/desks/0.key stolen.key
must desk protect --key stolen.key --recovery desk.recovery
must desk recover --recovery desk.recovery --out new.key
sleep 3
try root --account net/treasury.toml --key stolen.key --state thief
[ "$RC" = 0 ] && wrong "it read $(head -n 1 out)"
right "it exited with $RC"
