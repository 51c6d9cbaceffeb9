#!/usr/bin/env bash
# Expected: while no archive answers, `inbox` gives the fresh notes, "and then an error" (promise 5) that names the cause, as it
#   does when no fresh note waits: "cannot read that far back".
# What happens: with a fresh note waiting, it says "busy ... Nothing is down. Wait a little", though all five archives are down and
#   no node is busy. Waiting does not help. No note is lost. CONTROL=1 leaves out the fresh note, and passes.
# Likely cause: Each operator's NotReady sends the fetch to the next, which starts from the front and gives the fresh note
#   again. So client/mailbox.go, getsNowhere, ends it with errStartsOver, which wraps ErrBusy and drops the operators' reason.
. "$(dirname "$0")/lib.sh"
expect "inbox names the archives' outage"
must dev up --dir net --desks 1 --shards 16 --hot-window-s 1
K=net/desks/0.key; D=$(address $K); new_key s.key >/dev/null
for i in $(seq 40); do must send --key s.key --to "$D" --amount 10 --asset USD --id "n$i"; must receive --key $K; done
sleep 4; nr dev down --dir net >/dev/null; must dev up --dir net # so that the nodes forget where the latest notes were
for data in net/operators/*/node-0/data; do mv "$data/archive" "$data.archive"; touch "$data/archive"; done
must send --key s.key --to "$D" --amount 10 --asset USD --id n3 --state other
[ -n "${CONTROL:-}" ] || must send --key s.key --to "$D" --amount 1000 --asset USD --id fresh
try inbox --key $K
[ "$RC" != 0 ] || broken "the old note needed no archive"
grep -q 'that far back' err && right "it did"
wrong "it exited with $RC: $(cat err)"
