#!/usr/bin/env bash
# Cause: chain/island.go, skipTo, gives no base while an id that the chain consumed is dated in the future. But tidy.go makes islands of waiting payments
#   past 4 MiB all the same, and baseFor then never tries the plain base, which holds 16 MiB and copes with such ids. So a laggard needs an archive.
# Trigger: the desk once got a deposit from a machine whose clock was an hour (many hot windows) fast. 40 payments (8 MB) wait for a full mailbox.
#   Operators 3 and 4 come back as 0 and 1 go down, and operator 2's bucket is down. CONTROL=1: the deposit's clock is right.
. "$(dirname "$0")/../lib.sh"; . "$CASES/steps/buckets.sh"; . "$CASES/steps/clock.sh"
DESK=net/desks/0.key
expect "with three operators voting, and one archive down, a desk can pay"
must dev up --dir net --desks 2 --tellers 0 --shards 4 --hot-window-s 1 --set-up-only
buckets
for o in 0 1 2 3 4; do put $o mailbox_quota 1000000; done
start 0 1 2 3 4; ready 0 1 2 3 4 || broken "$FAULTS"
stop KILL 3 4
set_clock bank $(control && echo 0 || echo $HOUR)
on bank must send --key net/bank.key --to "$(address $DESK)" --amount 1 --asset USD --state fast
MEMO=200000 trade $DESK "$(address net/desks/1.key)" 40 2
trade $DESK "$(address net/bank.key)" 100 3
sleep 4
touch s3/operator2.down
stop KILL 0 1; start 3 4; sleep 3
must send --key net/bank.key --to "$(new_key other.key)" --amount 1 --asset USD --timeout 20s
try pay --key $DESK --to "$(address net/bank.key)" --amount 1 --asset USD --timeout 25s
[ $RC = 0 ] && right "the payment was saved"
wrong "a send to another key is saved, but after 25 s the payment exits with $RC ($(grep -m 1 noterelay: err | head -c 160)); status: $(nr status | head -n 2)"
