#!/usr/bin/env bash
# An empty desk applies its own removal over a slow link, and another change comes first. Meanwhile release 04f6aac ($NOTERELAY_THIRD) applies a new
# removal with the same key, over a slower link. The first is refused, so the desk stays and consumes a payment. Then the second arrives.
# With CONTROL=1 this release applies both.
OLD=$(realpath -e "${NOTERELAY_THIRD:-}" 2>/dev/null)
. "$(dirname "$0")/lib.sh"
expect "a desk that is removed without --abandon holds no money"
[ -n "$OLD" ] || broken "\$NOTERELAY_THIRD names no program"
[ -z "${CONTROL:-}" ] || OLD=$NOTERELAY
network 12 # so that an amendment is the only large request
payer=net/desks/0.key desk=net/desks/11.key
as() { must account "$2" --account net/treasury.toml --key "$1" "${@:3}"; }
change() { as $payer propose --out $1.change "${@:2}"; for d in {0..11}; do as net/desks/$d.key sign --change $1.change --out $1.$d.signed; done; }
# apply_slowly PROGRAM CHANGE returns once the desk's amendment is on its way.
apply_slowly() {
  python3 "$CASES/money/slow-link.py" $2 &
  for _ in $(seq 100); do [ -s $2.toml ] && break; sleep 0.1; done
  "$1" account apply --account net/treasury.toml --key $desk --network $2.toml --timeout 60s --change $2.change $2.*.signed >$2.out 2>&1 &
  for _ in $(seq 200); do [ -e $2.held ] && return; sleep 0.1; done
  broken "the $2 removal was not held up: $(head -c 300 $2.out)"
}
fund $payer 100
must receive --key $desk
change first --remove "$(address $desk)" --threshold 2
change rival --threshold 2
apply_slowly "$NOTERELAY" first; first=$!
as $payer apply --change rival.change rival.*.signed
change second --remove "$(address $desk)"
apply_slowly "$OLD" second; second=$!
touch first.go
wait $first && broken "the first removal was not refused"

must pay --key $payer --to "$(address $desk)" --amount 5 --asset USD
sleep 1
try receive --key $desk
held $desk USD
kept=$HELD
touch second.go
wait $second || broken "the second removal failed: $(head -c 300 second.out)"
sleep 2
must receive --key $payer
held $payer USD
[ "$kept" = 0 ] && right "it holds none, and its payer has $HELD of 100 USD"
wrong "it was removed with $kept USD, and its payer has $HELD of 100"
