#!/usr/bin/env bash
# Cause: `teller control` (internal/cli/account/controls.go) copies the freeze that it read into a change of limits. Draft.control
# (internal/money/controls.go) takes that copy for a new freeze that "stands beside its rival". So it freezes the wallet again, and answers "refused".
# Trigger: a thaw and a change of limits of a frozen wallet overlap, here while the tellers' host pauses for 1.5 s. CONTROL=1 leaves out the pause.
. "$(dirname "$0")/../lib.sh"
. "$CASES/steps/treasury.sh"
expect "after a saved thaw, and no later --freeze, the wallet is not frozen"
network 1
second_treasury
BANK_KEY=b/bank.key deposit b/0.key 500
WALLET=$(new_key wallet.key)
must pay --key b/0.key --to $WALLET --amount 500 --asset USD
arrived wallet.key
control() { nr teller control --key b/tellers --wallet $WALLET "$@"; }
for _ in 1 2 3 4 5 6; do # the teller may take the two in either order
  control --freeze >out 2>err || broken "the freeze failed: $(head -n 1 err)"
  [ -n "${CONTROL:-}" ] || kill -STOP $B_HOST
  control --thaw >thaw.out 2>&1 & THAW=$!
  sleep 0.7
  control --max-daily USD=100 >limit.out 2>&1 & LIMIT=$!
  sleep 0.8
  kill -CONT $B_HOST
  wait $THAW; THAW=$?
  wait $LIMIT; LIMIT=$?
  try pay --key wallet.key --to "$(address b/1.key)" --amount 1 --asset USD
  [ $THAW/$RC != 0/3 ] || wrong "the thaw exits with 0 ($(head -n 1 thaw.out)), the change of limits with $LIMIT, and then pay says '$(head -n 1 err)'"
done
right "it is not"
