#!/usr/bin/env bash
# promisecheck gives two desks a new twin every 4 s. On a starved machine a takeover lasts longer, so each is fenced before it commits.
# Here the nodes and the load share one core. In the control, they may use all. Run this from the project's root.
check=$(mktemp) && go build -o "$check" ./promisecheck || exit 2
. "$(dirname "$0")/lib.sh"
mv "$check" promisecheck
expect "a desk with twins commits every 10 s"
[ "${CONTROL:-}" = 1 ] || use_one_core
network
must token issue --config net/operators/0/node-0/node.toml --out load.token --rate 1000000
timeout 240 ./promisecheck remote --noterelay "$NOTERELAY" --token load.token --dir load --for 25s --burst 0 >verdict 2>err
grep -q 'ok  *the drain finishes' verdict || broken "the run did not end: $(tail -c 300 err)"
stall=$(grep -A1 'BROKEN twins do not lock a chain' verdict | tail -n 1)
[ -z "$stall" ] || wrong "$(echo $stall)"
right "it does"
