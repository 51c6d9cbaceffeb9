#!/usr/bin/env bash
# Cause: internal/money/claims.go, unrecorded, knows a payment that 31ef0d4c credited only by its Ref's time, which is the payer's, against "G".
# Trigger: a phone that is two minutes fast pays a friend under 31ef0d4c, just before the upgrade. CONTROL=1: its clock is right.
#   The same follows, with right clocks, for all that a 31ef0d4c standby credits after an upgraded host has once been active.
. "$(dirname "$0")/../lib.sh"; . "$CASES/steps/tellers.sh"; . "$CASES/steps/clock.sh"
expect "a payment that its payee has is arrived"
NEW=$NOTERELAY NOTERELAY=$RELEASES/31ef0d4c/noterelay
must dev up --dir net --desks 1 --tellers 1 --shards 16
deposit net/desks/0.key 200
for k in wallet friend; do must pay --key net/desks/0.key --to "$(new_key $k.key)" --amount 100 --asset USD; soon holds $k.key 100 || broken "nothing arrived"; done
gift() { must pay --key wallet.key --to "$(address friend.key)" --amount 10 --asset USD --id $1 --timeout 20s; }
set_clock phone "$([ -n "${CONTROL:-}" ] && echo 0 || echo 120)"; on phone gift old
must dev down --dir net; NOTERELAY=$NEW; must dev up --dir net
gift new; soon holds friend.key 120 || broken "the gifts did not arrive"
must fate --key wallet.key --id old --json; FATE=$(field fate <out)
[ $FATE = arrived ] && right "so it is"
wrong "the friend has it, and fate says $FATE"
