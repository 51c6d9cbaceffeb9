#!/usr/bin/env bash
# A standby fences a dead desk, whatever the clocks say.
# The first desk's clock is 4 s ahead, and it dies just after its start. The promoted standby's claim is held up for 4 s, as by a stalled link.
# CONTROL=1 gives the first desk the right time. This needs a C compiler, for skewed.c.
program=$(mktemp) && cc -O -o "$program" "$(dirname "$0")/skewed.c" || exit 2
. "$(dirname "$0")/lib.sh"
mv "$program" skewed
expect "the standby serves, since no other writer is alive"
network
key=net/desks/0.key
fund $key 1000 --state main
must desk prepare --key $key --state standby
nodes=$(cat net/operators/*/node-0/node.pid | xargs)

if [ -n "${CONTROL:-}" ]; then echo 0; else echo 4000; fi >ahead
./skewed ahead "$NOTERELAY" desk run --yield --key $key --state main >first.out 2>first.err &
first=$!
until [ -s first.out ]; do kill -0 $first || broken "the first desk did not start"; sleep 0.01; done
{ kill -KILL $first && wait $first; } 2>/dev/null

# The folder's lock holds the standby just before its claim, as a `desk prepare` would, until the operators are frozen.
must desk promote --key $key --state standby
exec 9<standby/*/*/writer/OWNER && flock 9 || broken "the standby's folder could not be locked"
"$NOTERELAY" desk run --yield --key $key --state standby --timeout 20s >second.out 2>second.err 9<&- &
second=$!
sleep 1
kill -STOP $nodes
exec 9<&-
sleep 4
kill -CONT $nodes
until [ -s second.out ]; do
  kill -0 $second 2>/dev/null || { wait $second; wrong "it exited with $?: $(head -n 1 second.err)"; }
  sleep 0.1
done
right "it does"
