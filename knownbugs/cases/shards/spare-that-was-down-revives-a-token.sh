#!/usr/bin/env bash
# The network has one shard, so each operator's second node is a spare. Operators 3 and 4 and operator 2's spare are down, and "3 of 5" save a revocation.
# Those that were up and those that were down change places, and then operator 0 returns. With CONTROL=1 the spare is up for the revocation.
. "$(dirname "$0")/shards.sh"
expect "a token whose end a majority has saved stays ended"
must dev up --dir net --desks 1 --nodes-per-operator 2 --shards 1
must token issue --config "$(config 0.0)" --out ended
all_shards_work
spare=2.1 holder=2.0
[ "$(voting_shards $spare)" = 0 ] || spare=2.0 holder=2.1
halt KILL {3,4}.{0,1}
control || halt KILL $spare
must token revoke --config "$(config 0.0)" --token ended
grep -q "3 of 5" out || broken "no majority saved the revocation: $(cat out)"
control && { sleep 5; halt KILL $spare; }
halt KILL {0,1}.{0,1} $holder
start $spare {3,4}.{0,1}
sleep 12
new_key sender.key >/dev/null
senders=
for n in {1..8}; do
  nr send --key sender.key --state sender-$n --to "$(address net/desks/0.key)" --amount 1 --asset USD --token ended --via $((3 + n % 2)) --timeout 15s >>sent 2>&1 &
  senders+=" $!"
done
sleep 1
start 0.0 0.1
wait $senders
saved=$(grep -c ^saved sent) && wrong "it saved $saved of 8 notes"
grep -q "token is revoked" sent || broken "no operator judged the token: $(head -c 300 sent)"
right "it does"
