#!/usr/bin/env bash
# Under release 04f6aac ($NOTERELAY_THIRD), operators 3 and 4 are down and the others save a revocation. Those crash, and operator 0 loses
# its file `revoked`. Then 0, 3 and 4 start with this release. With CONTROL=1 this release runs from the beginning.
OLD=$(realpath -e "${NOTERELAY_THIRD:-}" 2>/dev/null)
. "$(dirname "$0")/lib.sh"
. "$CASES/steps.sh"
expect "a token whose end a majority has saved stays ended when one of them loses a file"
[ -n "$OLD" ] || broken "\$NOTERELAY_THIRD names no program"
[ -z "${CONTROL:-}" ] || OLD=$NOTERELAY
NOTERELAY=$OLD must dev up --dir net --desks 1 --shards 32
NOTERELAY=$OLD must token issue --config "$(config 1)" --out ended
new_key sender.key >/dev/null
stop KILL 3 4
NOTERELAY=$OLD must token revoke --config "$(config 1)" --token ended
grep -q "3 of 5" out || broken "no majority saved the revocation: $(cat out)"
stop KILL 0 1 2
rm "$(home 0)/data/revoked" || broken "operator 0 had no list"
start 0 3 4
sleep 5
try send --key sender.key --to "$(address net/desks/0.key)" --amount 1 --asset USD --token ended --timeout 10s
[ $RC = 0 ] && wrong "it saved a note"
right "send exits with $RC: $(head -n 1 err)"
