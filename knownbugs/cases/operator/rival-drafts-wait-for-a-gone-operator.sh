#!/usr/bin/env bash
# Operator 4 is gone. Operators 1 and 2 have signed a draft for seat 0, and operators 0 and 3 one for seat 1.
# All four then agree to replace operator 4. With CONTROL=1 nobody signs the second draft.
. "$(dirname "$0")/lib.sh"
. "$CASES/steps.sh"
expect "the four operators can complete one of the three drafts"
network
stop KILL 4
propose() {
  must operator new --dir seat-$1 --name new-$1 --seed 127.0.0.1:$((1 + $1))
  must seat propose --replace $1 --card seat-$1/card.toml --out seat-$1/handover
  sed -n 's/^Its id is //p' out >seat-$1/id
}
# offer WAY SEAT SIGNER passes that seat's draft to an operator.
offer() { $1 seat sign --json --config "$(config $3)" --handover seat-$2/handover --expect "$(cat seat-$2/id)"; }
for seat in 0 1 4; do propose $seat; done
offer must 0 1
offer must 0 2
[ -n "${CONTROL:-}" ] || for signer in 0 3; do offer must 1 $signer; done

for seat in 4 0 1; do
  for signer in 0 1 2 3 0 1 2 3 0 1 2 3; do
    [ $signer != $seat ] || continue
    offer try $seat $signer
    [ "$RC" = 0 ] || grep -q "has signed another" err || broken "signing exited with $RC: $(head -c 300 err)"
    [ "$RC" = 0 ] && [ "$(field signatures <out)" -ge 3 ] && right "the one for seat $seat has passed"
  done
done
wrong "none has three signatures after three rounds"
