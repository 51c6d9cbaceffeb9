#!/usr/bin/env bash
# An empty standby takes over in seconds, however long the chain is.
# A desk consumes one deposit that its software does not mark as handled, and then only pays. A standby takes over, and
# once that note is handled, another does. CONTROL=1 handles it at once.
# This needs 3 GB of disk and four minutes. Run it from the project's root, since it builds against the client.
program=$(mktemp) && go build -o "$program" "$(dirname "$0")/old-unhandled-note-slows-a-takeover.go" || exit 2
. "$(dirname "$0")/lib.sh"
mv "$program" payer
length=${LENGTH:-260000}
expect "one unhandled note at most doubles the time of a takeover"
network 2
key=net/desks/0.key
payee=$(address net/desks/1.key)
new_key bank.key >/dev/null
run_desk $key --state main --credit-from "$(address bank.key)" || broken "the desk did not start"
must send --key bank.key --to "$(address $key)" --amount 100000000 --asset USD
must receive --key $key ${CONTROL:+--handled}
must desk stop --key $key
./payer $key "$payee" "$length" || broken "the desk could not pay"

# take_over FOLDER sets TOOK, in milliseconds.
take_over() {
  local began=$(date +%s%N)
  "$NOTERELAY" desk run --key $key --state "$1" >"$1.out" 2>"$1.err" &
  until [ -s "$1.out" ]; do kill -0 $! || broken "the standby did not start"; sleep 0.01; done
  TOOK=$((($(date +%s%N) - began) / 1000000))
}
take_over first
unhandled=$TOOK
must receive --key $key --handled
must pay --key $key --to "$payee" --amount 1 --asset USD
must desk stop --key $key
take_over second
[ $unhandled -le $((2 * TOOK)) ] || wrong "after $length transitions it took $unhandled ms, and $TOOK ms once that note was handled"
right "it took $unhandled ms, and then $TOOK ms"
