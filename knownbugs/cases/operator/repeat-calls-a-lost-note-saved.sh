#!/usr/bin/env bash
# Operators 3 and 4 have one of their two nodes down while desks pay. So they store some transitions, and not all of those
# notes. The other three then lose their disks, and all five recover. With CONTROL=1 no node is down during the payments.
. "$(dirname "$0")/../lib.sh"
. "$CASES/steps.sh"
expect "no repeat says 'saved' of a payment whose note is gone"
must dev up --dir net --desks 8 --nodes-per-operator 2 --shards 16
DESKS=$(seq 0 7) PAYEES=$(seq 0 3)
for d in $DESKS; do fund net/desks/$d.key 100; done
for p in $PAYEES; do new_key payee-$p.key >/dev/null; done
pay() { try pay --key net/desks/$1.key --to "$(address payee-$2.key)" --amount 1 --asset USD --id "to-$2" --memo "from-$1" --timeout 10s; }
kill_nodes() { local all; all=$(for o in 3 4; do cat "$(home $o $1)/node.pid"; done); kill -KILL $all; ended $all; }

[ -n "${CONTROL:-}" ] || kill_nodes 1
for d in $DESKS; do for p in $PAYEES; do pay $d $p; [ "$RC" = 0 ] || broken "a payment exited with $RC"; done; done
sleep 2
kill_nodes 0
[ -z "${CONTROL:-}" ] || kill_nodes 1
lose_three_disks_and_recover

for d in $DESKS; do for p in $PAYEES; do
  try fate --key net/desks/$d.key --id "to-$p" --json --timeout 10s
  [ "$RC" = 0 ] && [ "$(field fate <out)" = unknown ] || continue
  pay $d $p
  [ "$RC" = 0 ] || continue
  waiting payee-$p.key "from-$d"
  [ "$COUNT" = 1 ] || wrong "a repeat says 'saved', though 'fate' says 'unknown' and the payee has no such note"
done; done
right "none does"
