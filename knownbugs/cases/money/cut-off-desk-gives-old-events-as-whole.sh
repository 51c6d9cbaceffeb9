#!/usr/bin/env bash
# Cause: events and eventQuery in internal/cli/deskd/api.go take the folder's last number for the chain's, with no CheckCurrent or checkCursor.
# Trigger: the desk's only operator stops, and its standby takes over, receives and pays. CONTROL=1: the standby is asked.
. "$(dirname "$0")/../lib.sh"
expect "/v1/events?follow=false has every committed event, is marked or fails, and no committed number is called invalid"
must dev up --dir net --desks 1 --tellers 1
KEY=net/desks/0.key
fund $KEY 1000 --state main
free_port() { python3 -c 'import socket; s = socket.socket(); s.bind(("127.0.0.1", 0)); print(s.getsockname()[1])'; }
api() { : >answer; CODE=$(curl -s --noproxy '*' -m 20 -o answer -D headers -w '%{http_code}' -H "Authorization: Bearer $(cat secret)" "http://127.0.0.1:$1$2" "${@:3}"); }
serves() { for _ in $(seq 200); do curl -fs --noproxy '*' http://127.0.0.1:$1/healthz >/dev/null && return; sleep 0.1; done; broken "a desk did not start"; }
MAIN=$(free_port)
"$NOTERELAY" desk run --key $KEY --state main --via 0 --listen 127.0.0.1:$MAIN --secret secret >main.log 2>&1 &
serves $MAIN
stop_node 0
STANDBY=$(free_port)
XDG_STATE_HOME=$WORK/xdg2 NOTERELAY_STATE=$WORK/state2 "$NOTERELAY" desk run --key $KEY --state standby --listen 127.0.0.1:$STANDBY --secret secret >standby.log 2>&1 &
serves $STANDBY
must send --key net/bank.key --to "$(address $KEY)" --amount 77 --asset USD
api $STANDBY /v1/payments -d '{"id": "trade", "to": "'"$(address net/bank.key)"'", "amount": "250", "asset": "USD"}'
[ "$CODE" = 200 ] || broken "the standby did not pay"
api $STANDBY '/v1/events?follow=false'
NUMBER=$(field number <answer | tail -n 1)
[ -z "${CONTROL:-}" ] || MAIN=$STANDBY
api $MAIN '/v1/events?follow=false'
[ "$CODE" != 200 ] || grep -qiE '"trade"|may.be.old' answer headers || fault "200, with no mark, ends at event $(field number <answer | tail -n 1) of $NUMBER with $(field balances <answer | tail -n 1)"
api $MAIN "/v1/events?follow=false&after=$NUMBER"
[ "$CODE" != 400 ] || fault "400 $(cat answer)"
api $MAIN /v1/balances
[ "$CODE" = 200 ] || broken "the first desk has ended"
echo "For comparison, /v1/balances: $(cat answer)"
verdict "so it is"
