#!/usr/bin/env bash
# Four operators each sign another draft of the handover of seat 4. They then try to agree on any one of those, or on a new one.
. "$(dirname "$0")/lib.sh"
. "$CASES/steps.sh"
expect "some draft gets three signatures"
network
draft() {
  must operator new --dir "heir-$1" --name "heir-$1" --seed "127.0.0.1:$((20000 + $1))"
  must seat propose --replace operator-4 --card "heir-$1/card.toml" --out "$1.handover"
  sed -n 's/^Its id is //p' out >"$1.id"
}
signs() { try seat sign --config "$(config "$1")" --handover "$2.handover" --expect "$(cat "$2.id")" && [ "$RC" = 0 ]; }
for n in 0 1 2 3 4; do draft $n; done
for n in 0 1 2 3; do signs $n $n || broken "operator $n did not sign: $(head -c 200 err)"; done
for n in $(for n in 0 1 2 3 4; do echo "$(cat $n.id) $n"; done | sort | cut -d' ' -f2); do
  count=0
  for operator in 0 1 2 3; do signs $operator "$n" && count=$((count + 1)); done
  [ $count -ge 3 ] && right "draft $n has $count"
done
wrong "none of five does"
