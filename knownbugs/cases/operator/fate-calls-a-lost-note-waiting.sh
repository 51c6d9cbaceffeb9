#!/usr/bin/env bash
# A bank sends while operators 3 and 4 are down. The other three lose their disks, and all five run `node recover`, which
# gives that note up. The bank then asks `fate`. With CONTROL=1 operators 3 and 4 stop only after the note.
STEPS=$(realpath "$(dirname "$0")/../steps.sh")
. "$(dirname "$0")/lib.sh"
. "$STEPS"
expect "fate says 'waiting' only of a note that is in the mailbox"
must dev up --dir net --desks 1 --shards 16
new_key bank.key >/dev/null
send() { must send --key bank.key --to "$(address net/desks/0.key)" --amount 7 --asset USD --id deposit --memo deposit "$@"; }
[ -n "${CONTROL:-}" ] || stop TERM 3 4
send
[ -z "${CONTROL:-}" ] || { sleep 2; stop TERM 3 4; }
lose_three_disks_and_recover
waiting net/desks/0.key deposit
try fate --key bank.key --id deposit
[ "$COUNT" = 0 ] && grep -q '^waiting' out || right "it does"
send --via 0
waiting net/desks/0.key deposit
wrong "it says so of a lost note. After a repeat with --via, the mailbox has $COUNT"
