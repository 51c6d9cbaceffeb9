#!/usr/bin/env bash
# Cause: in dating.InOrder two slow transitions, a moment apart, outlast one right one (length 0), and pull it back into yesterday.
# Trigger: Monday is exported. Tuesday's first transition is the payout file. Then two payments are made with the clock 20 hours slow. CONTROL=1: no wrong clock.
. "$(dirname "$0")/../lib.sh"; . "$CASES/steps/clock.sh"
expect "Tuesday's 20 rightly dated wages are in Tuesday's statement, which opens with Monday's closing balance"
must dev up --dir net --desks 2 --tellers 1 --shards 16
DESK=net/desks/0.key SHOP=$(address net/desks/1.key)
NOON=$((DAY - $(date +%s) % DAY + 12 * HOUR)) # "Monday" is tomorrow
day() { date -u -d "@$(($(date +%s) + NOON + $1 * DAY))" +%F; }
pay() { on desk must pay --key $DESK --to "$SHOP" --amount $1 --asset USD; }
export_day() { on desk must statement --key $DESK --from "$(day $1)" --to "$(day $1)" --csv; cat out err >day-$1.csv; }
set_clock desk NOON; on desk fund $DESK 100000; pay 1
set_clock desk NOON+DAY; export_day 0
{ echo id,to,amount,asset; for n in $(seq 20); do echo w$n,$SHOP,77,USD; done; } >wages.csv
on desk must pay --key $DESK --file wages.csv --id wages
[ -n "${CONTROL:-}" ] || set_clock desk NOON+4*HOUR
pay 2; pay 2
set_clock desk NOON+DAY+HOUR; pay 3
set_clock desk NOON+DAY+5*HOUR; pay 4
set_clock desk NOON+2*DAY; export_day 1
rows() { grep -c '^[0-9]*,paid,[^,]*,77,' day-$1.csv; }
balance() { awk -F, -v kind=$2 '$2 == kind { print $4 }' day-$1.csv; }
GOT="Monday's statement has $(rows 0) of them and Tuesday's $(rows 1); Monday closes with $(balance 0 closing) and Tuesday opens with $(balance 1 opening)"
[ "$(rows 1)/$(balance 0 closing)" = "20/$(balance 1 opening)" ] && right "$GOT"
wrong "$GOT"
