#!/usr/bin/env bash
# A bank sends while operators 3 and 4 are down. The other three lose their disks, and all five run `node recover`, which
# gives that note up. The bank then asks `fate`. With CONTROL=1 operators 3 and 4 stay up.
STEPS=$(realpath "$(dirname "$0")/../steps.sh")
. "$(dirname "$0")/lib.sh"
. "$STEPS"
expect "fate says 'waiting' only of a note that is in the mailbox"
must dev up --dir net --desks 1 --shards 16
new_key bank.key >/dev/null
send() { must send --key bank.key --to "$(address net/desks/0.key)" --amount 7 --asset USD --id deposit --memo deposit "$@"; }
[ -n "${CONTROL:-}" ] || stop TERM 3 4
send
sleep 2
stop KILL 0 1 2
for o in 0 1 2; do rm -rf "$(home $o)"/data; done
start 0 1 2
[ -n "${CONTROL:-}" ] || start 3 4
sleep 3
recovering=
for o in 0 1 2 3 4; do
  nr node recover --config "$(config $o)" --timeout 60s >/dev/null 2>&1 &
  recovering+=" $!"
done
wait $recovering
ready 0 1 2 3 4 || broken "$FAULTS"
waiting net/desks/0.key deposit
try fate --key bank.key --id deposit
[ "$COUNT" = 0 ] && grep -q '^waiting' out || right "it does"
send --via 0
waiting net/desks/0.key deposit
wrong "it says so of a lost note. After a repeat with --via, the mailbox has $COUNT"
