#!/usr/bin/env bash
# For 10 s at a time, one operator reaches two more, and all other links between operators are cut. Clients reach all five.
# Writes should succeed, and clients should turn to that operator by themselves. In the control, only two operators are cut off.
# Run this as root from the project's root, since it builds tools/ against the client. It needs unshare, ip and nft.
program=$(mktemp) && go build -o "$program" "$(dirname "$0")"/tools/*.go || exit 2
. "$(dirname "$0")/lib.sh"
mv "$program" history
expect "every payment and claim is answered within the timeout"
episodes=star
[ "${CONTROL:-}" = 1 ] && episodes=pair
unshare -n ./history run -program "$NOTERELAY" -dir run -episodes $episodes -faults isolate -for 50s -rate 250 -desks 4 -wallets 60 >verdict 2>err
grep -q 'calls succeed: pay' verdict || broken "the run failed: $(head -c 300 err)"
grep -A3 '^BROKEN.*calls succeed' verdict
late=$(grep -E '^ +[0-9]+ in [0-9]+ shards under' verdict | awk '{ sum += $1 } END { print sum + 0 }')
[ "$late" = 0 ] || wrong "$late calls failed, although an operator could take them"
right "they are"
