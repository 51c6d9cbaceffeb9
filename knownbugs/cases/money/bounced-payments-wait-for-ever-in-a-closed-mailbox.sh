#!/usr/bin/env bash
# Cause: a bounced payment stays in the closed mailbox, even once its payer has consumed the bounce. Nothing can consume or archive it, and each new disk copies and bounces it again.
# Trigger: 5,000 payments reach a desk between its hand-over and its removal. CONTROL=1: the desk stays, and receives them.
. "$(dirname "$0")/../lib.sh"; . "$CASES/steps/members.sh"
expect "once all the money is credited, no notes wait"
must dev up --dir net --desks 3 --hot-window-s 2; deposit 0 5000
control || hand_over 2 1
{ echo id,to,amount,asset; seq -f "row-n%.0fx,$(desk 2),1,USD" 5000; } >rows.csv
must pay --key net/desks/0.key --file rows.csv --id rows
if control; then has=2; else has=0; remove 2 0 1; fi
for _ in $(seq 20); do sleep 1; must receive --key net/desks/$has.key; held net/desks/$has.key USD; [ $HELD = 5000 ] && break; done
[ $HELD = 5000 ] || broken "only $HELD were credited"
sleep 20
must node status --config "$(config 0)"
grep -E '^Deepest mailbox:.* [0-9]{4}' out >deep && fault "$(tr -s ' ' <deep)"
verdict "none do"
