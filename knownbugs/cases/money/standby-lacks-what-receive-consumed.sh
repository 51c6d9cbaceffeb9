#!/usr/bin/env bash
# A desk runs, and commits nothing. `receive` in another folder consumes an order, which operators then do not keep,
# so a standby lacks it. With CONTROL=1 the desk first pays something.
. "$(dirname "$0")/lib.sh"
expect "the standby lists the credited order, which is past the bookmark"
network 2; K=net/desks/0.key; DESK=$(address $K); BANK=$(new_key bank.key)
api() { curl -fsS --noproxy "*" -H "Authorization: Bearer $(cat secret)" "$(nr desk status --key $K --json | field url)$1"; }
must receive --key $K --state main --credit-from $BANK
run_desk $K --state main --secret secret || broken "no desk"
[ -z "${CONTROL:-}" ] || must pay --key $K --to $BANK --amount 0 --asset USD
must desk stop --key $K; wait $DESK_PID
must send --key bank.key --to $DESK --amount 1000 --asset USD --memo order-17
must receive --key $K --state other # with no --handled, so it only looks
run_desk $K --state other --secret secret || broken "no desk"
must send --key bank.key --to $DESK --amount 1 --asset USD --memo order-18; sleep 1
api "/v1/events?after=0&follow=false" | grep -q order-17 || broken "the first desk lacks it"
kill -KILL $DESK_PID; wait $DESK_PID 2>/dev/null
run_desk $K --state standby --secret secret || broken "no standby"
MARK=$(api /v1/desk | field bookmark); api "/v1/events?after=$MARK&follow=false" >events
grep -q order-18 events || broken "the standby lacks the later order too"
grep -q order-17 events || fault "the bookmark is $MARK and the balances are $(api /v1/balances), but no event has the order"
verdict "it does"
