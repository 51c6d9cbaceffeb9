#!/usr/bin/env bash
# All five operators lose power, and four return. CONTROL=1 starts the fifth too.
. "$(dirname "$0")/lib.sh"
. "$CASES/steps.sh"
expect "writes resume, since a majority is up"
network
new_key wallet.key >/dev/null
stop KILL 0 1 2 3 4
reboot 0 1 2 3 4
start 0 1 2 3 ${CONTROL:+4}
try send --key wallet.key --to "$(address net/desks/0.key)" --amount 1 --asset USD --id first --timeout 15s
[ "$RC" = 0 ] && right "they do"
wrong "a note exits with $RC"
