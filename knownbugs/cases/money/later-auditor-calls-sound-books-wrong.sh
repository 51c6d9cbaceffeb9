#!/usr/bin/env bash
# Cause: leaveLastAnswer (client/close_answer.go) posts only to the auditors of the removal's roster. To any other the desk counts as abandoned.
# Trigger: a desk that had a deposit leaves in good order, and the treasury then takes on a new auditor. CONTROL=1: the auditor joins first.
. "$(dirname "$0")/../lib.sh"; . "$CASES/steps/members.sh"
expect "the new auditor closes with 1100 USD"
network 3; deposit 0 100; deposit 2 1000
must account propose "${ACCOUNT[@]}" --key net/desks/0.key --threshold 2 --out t
for d in 0 1 2; do must account sign "${ACCOUNT[@]}" --key net/desks/$d.key --change t --out t.$d; done
must account apply "${ACCOUNT[@]}" --key net/desks/0.key --change t t.?
must account card --role auditor --name next --key next.key --out next.card
control && change net/desks/0.key --add next.card
hand_over 2 0; remove 2 0 1
control || change net/desks/0.key --add next.card
try account apply "${ACCOUNT[@]}" --key net/desks/2.key --change exit2.change exit2-*.approval # the manual's cure for a missing last answer
try close "${ACCOUNT[@]}" --key next.key --wait 2s
for d in 0 1; do must receive --key net/desks/$d.key --credit-from none; done
try close "${ACCOUNT[@]}" --key next.key --expect USD=1100
case $RC in 0) right "it did" ;; 1) wrong "$(cat out err | tr -s ' ')" ;; *) broken "close exited with $RC: $(cat err)" ;; esac
