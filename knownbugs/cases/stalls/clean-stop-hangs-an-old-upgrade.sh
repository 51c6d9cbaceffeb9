#!/usr/bin/env bash
# A network of b39d9fb ($NOTERELAY_SECOND) is upgraded one operator at a time, with clean stops. CONTROL=1 kills the nodes instead.
OLD=$(realpath -e "${NOTERELAY_SECOND:-}") || { echo "expected: a program in \$NOTERELAY_SECOND; got: none"; exit 2; }
. "$(dirname "$0")/lib.sh"
. "$CASES/steps.sh"
expect "writes go on once three operators are upgraded"
"$OLD" dev up --dir net --desks 1 >out 2>err || broken "the old network did not start: $(head -c 200 err)"
new_key wallet.key >/dev/null
for operator in 0 1 2; do
  if [ -n "${CONTROL:-}" ]; then stop KILL $operator; else stop TERM $operator; fi
  start $operator
  sleep 2
done
try send --key wallet.key --to "$(address net/desks/0.key)" --amount 1 --asset USD --timeout 10s
[ "$RC" = 0 ] && right "they do"
wrong "a note exits with $RC"
