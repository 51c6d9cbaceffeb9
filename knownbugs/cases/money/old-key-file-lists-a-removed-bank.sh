#!/usr/bin/env bash
# A desk's key file names a bank, and a standby has a copy. The desk's line is changed to another bank, and release 04f6aac ($NOTERELAY_THIRD)
# removes the first. The standby then takes over. With CONTROL=1 this release repeats the removal first.
OLD=$(realpath -e "${NOTERELAY_THIRD:-}" 2>/dev/null)
. "$(dirname "$0")/lib.sh"
expect "a standby does not credit a bank that its desk has removed"
[ -n "$OLD" ] || broken "\$NOTERELAY_THIRD names no program"
network
first=$(new_key first.key) second=$(new_key second.key)
listing() { sed "s/^# credit-from: .*/# credit-from: $1/" net/desks/0.key >desk.key && chmod 600 desk.key; }
listing "$first"
cp -p desk.key standby.key
NOTERELAY=$OLD must receive --key desk.key
listing "$second"
NOTERELAY=$OLD must receive --key desk.key --stop-crediting "$first"
must receive --key desk.key ${CONTROL:+--stop-crediting "$first"}

deposit_for() {
  must send --key first.key --to "$(address desk.key)" --amount 50 --asset USD
  must receive --key "$@"
  held desk.key USD
}
deposit_for desk.key
[ "$HELD" = 0 ] || broken "the bank was not removed"
deposit_for standby.key --state standby
[ "$HELD" = 0 ] || wrong "it credits $HELD"
right "it does not"
