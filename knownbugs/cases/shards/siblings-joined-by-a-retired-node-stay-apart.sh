#!/usr/bin/env bash
# Nodes 0.1 and 0.2 have node 0.0 as their `join`, as `node add` writes it. Node 0.0 retires, and both lose their disks.
# With CONTROL=1 their `join` names each other.
. "$(dirname "$0")/shards.sh"
expect "both nodes become ready, and writes go on without two other operators"
must dev up --dir net --desks 1 --nodes-per-operator 3 --shards 32
for n in 1 2; do
  write_setting 0.$n join "[\"$(read_setting 0.$(control && echo $((3 - n)) || echo 0) gossip)\"]"
  write_setting 0.$n grace_seconds 15
done
all_shards_work
must node retire --config "$(config 0.0)"
halt TERM 0.0
for _ in 1 2 3; do sleep 5; all_shards_work; done
halt KILL 0.1 0.2
rm -rf "$(home 0.1)/data" "$(home 0.2)/data"
start 0.1 0.2
for n in 1 2; do try node ready --config "$(config 0.$n)" --timeout 50s; [ $RC = 0 ] || fault "node 0.$n: $(admin 0.$n /readyz), votes in $(voting_shards 0.$n), waits for $(admin 0.$n /waiting)"; done
nr status
halt KILL {3,4}.{0,1,2}
works_within 20 || fault "$UNSAVED shards refuse notes"
verdict "they do"
