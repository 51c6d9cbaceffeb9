#!/usr/bin/env bash
# Cause: a folder searches for an id's note only if the chain lacks a transition that it calls committed. A killed desk's last one is still open.
#   If another folder has used that number since, the claim takes it for a beaten one, and the repeat pays anew.
# Trigger: a desk is killed after a payment. A recovery loses that transition alone, and keeps its note. A new folder pays something else,
#   and the old one repeats the payment without asking `fate`. CONTROL=1 stops the desk with TERM.
. "$(dirname "$0")/../lib.sh"; . "$CASES/steps/recovery.sh"
expect "the folder that paid an id does not pay it again"
must dev up --dir net --desks 16 --tellers 0 --shards 16 --nodes-per-operator 2
DESK= PAYEE=
for key in net/desks/*.key; do [ $(node_of $key) = 0 ] && DESK=$key || PAYEE=$key; [ -z "$DESK" -o -z "$PAYEE" ] || break; done
[ -n "$DESK" -a -n "$PAYEE" ] || broken "all desks are on one node"
serve() { run_desk $DESK --listen 127.0.0.1:$(free_port) --secret desk.secret || broken "the desk did not start"; }
deposit $DESK 2000
serve; sleep 1; kill $DESK_PID; wait $DESK_PID # its first start makes a transition
stop TERM 0 1 2 3 4
for o in 0 1 2 3 4; do cp -a "$(home $o)/data" "$(home $o)/backup"; done
start 0 1 2 3 4; ready 0 1 2 3 4 || broken "$FAULTS"
serve
PAY="pay --key $DESK --id june --to $(address $PAYEE) --amount 500 --asset USD --memo wages --timeout 20s"
must $PAY; sleep 3
kill -$(control && echo TERM || echo KILL) $DESK_PID; wait $DESK_PID 2>/dev/null
stop TERM 0 1 2 3 4
for o in 0 1 2 3 4; do rm -r "$(home $o)/data"; mv "$(home $o)/backup" "$(home $o)/data"; sed -i "s|^runtime = .*|runtime = 'rebooted'|" "$(config $o)"; done
recover
must pay --key $DESK --id other --to "$(address $PAYEE)" --amount 1 --asset USD --state new --take-over --timeout 20s
try $PAY --take-over; STATUS=$RC
waiting $PAYEE wages
[ $COUNT = 1 ] || wrong "the repeat exited with $STATUS, and the payee has $COUNT payments"
right "the repeat exited with $STATUS, and the payee has one"
