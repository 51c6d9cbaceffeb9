#!/usr/bin/env bash
# For 10 s at a time, one operator reaches two more, and all other links between operators are cut. Clients reach all five.
# It takes three seeds at once, since it is rare.
# In the control, only two operators are cut off. Run this as root from the project's root. It needs unshare, ip and nft.
program=$(mktemp) && go build -o "$program" "$(dirname "$0")"/tools/*.go || exit 2
. "$(dirname "$0")/lib.sh"
mv "$program" history
expect "every call is answered within the timeout"
episodes=star
[ "${CONTROL:-}" = 1 ] && episodes=pair
for seed in 73 81 82; do
  unshare -n ./history run -program "$NOTERELAY" -dir run-$seed -seed $seed -episodes $episodes -faults isolate -shards 48 -for 55s -rate 250 -desks 4 >verdict-$seed 2>err &
done
wait
for seed in 73 81 82; do grep -q 'calls succeed: pay' verdict-$seed || broken "the run failed: $(head -c 300 err)"; done
grep -h -A1 '^BROKEN.*calls succeed' verdict-*
late=$(cat verdict-* | grep -E '^ +[0-9]+ in [0-9]+ shards under' | awk '{ sum += $1 } END { print sum + 0 }')
[ "$late" = 0 ] || wrong "$late calls failed, although an operator could take them"
right "they are"
