#!/usr/bin/env bash
# Three operators in turn retire node 0, and switch it off at once. With CONTROL=1 it keeps running.
. "$(dirname "$0")/shards.sh"
expect "3 s later, no node says that the operator does not answer"
must dev up --dir net --desks 1 --nodes-per-operator 2 --shards 16
for o in 0 1 2; do
  must node retire --config "$(config $o.0)"
  control || halt TERM $o.0
  sleep 3
  for node in {3,4}.{0,1}; do
    said=$(nr node status --config "$(config $node)" 2>&1 | grep "^$o .*no answer")
    [ -z "$said" ] || wrong "node $node says: $said"
  done
done
right "none does"
