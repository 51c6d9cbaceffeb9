#!/usr/bin/env bash
# A wallet's writer whose clock is 3 s ahead claims its chain, and dies. A `pay` starts, and its claim is held up for 4 s.
# CONTROL=1 gives the dead writer the right time.
. "$(dirname "$0")/lib.sh"
expect "the command works, since no other writer is alive"
network
new_key wallet.key >/dev/null
fund wallet.key 100
nodes=$(cat net/operators/*/node-0/node.pid | xargs)

# The folder's lock holds the command just before its claim, until the operators are frozen.
lock=$(ls state/*/*/writer/OWNER)
exec 9<"$lock" && flock 9 || broken "the folder could not be locked"
nr pay --key wallet.key --to "$(address funder.key)" --from own --amount 1 --asset USD --timeout 20s >out 2>err 9<&- &
command=$!
sleep 1
wire wallet.key "$([ -n "${CONTROL:-}" ] && echo 0 || echo 3)" <<'PY' || broken "the dead writer's claim failed"
counter = int((time.time() + int(sys.argv[2])) * 1e6)
assert Link(0).call(b"\4" + uint(counter) + uint(1) + b"\0", load_key(sys.argv[1]))[0] != PROBLEM
PY
kill -STOP $nodes
exec 9<&-
sleep 4
kill -CONT $nodes
wait $command && right "it does"
wrong "$(head -n 1 err)"
