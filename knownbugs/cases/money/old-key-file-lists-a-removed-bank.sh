#!/usr/bin/env bash
# A desk's key file names a bank, and a standby has a copy. The desk's line is changed to another bank, and the first is removed.
# The standby then takes over. With CONTROL=1 its copy is brought up to date first.
. "$(dirname "$0")/lib.sh"
expect "a standby does not credit a bank that its desk has removed"
network 1
first=$(new_key first.key) second=$(new_key second.key)
listing() { sed "s/^# credit-from: .*/# credit-from: $1/" net/desks/0.key >"$2" && chmod 600 "$2"; }
listing "$first" desk.key
cp -p desk.key standby.key
must receive --key desk.key
listing "$second" desk.key
must receive --key desk.key --stop-crediting "$first"
grep -q "no longer listed" err || broken "the bank was not removed: $(cat err)"
[ -z "${CONTROL:-}" ] || cp desk.key standby.key
must send --key first.key --to "$(address desk.key)" --amount 50 --asset USD
must receive --key standby.key --state standby
held desk.key USD
[ "$HELD" = 0 ] || wrong "it credits $HELD"
right "it does not"
