#!/usr/bin/env bash
# Node 0.1 has retired, and still runs. Node 0.0 is cut off for longer than the grace, so 0.1 takes its shards. Then 0.1 dies, and the link comes back.
# With CONTROL=1 node 0.1 has not retired. Needs root, ip and nft.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare -n bash "$0"
ip link set lo up
. "$(dirname "$0")/shards.sh"
expect "node 0.0 goes on running after its link is back"
nodes=$(echo {0..4}.{0,1})
must dev up --dir net --desks 1 --nodes-per-operator 2 --shards 64
halt TERM $nodes
for node in $nodes; do write_setting $node grace_seconds 3; done
start ${nodes/0.0/}
setpriv --regid 5000 --clear-groups "$NOTERELAY" node run --config "$(config 0.0)" 2>>"$(home 0.0)/node.log" & first=$!
all_ready $nodes
control || must node retire --config "$(config 0.1)"
sleep 4
listen=$(read_setting 0.0 listen) gossip=$(read_setting 0.0 gossip)
nft -f - <<NFT || broken "nft failed"
table inet cut {
  chain out { type filter hook output priority 0; meta skgid 5000 drop; }
  chain in { type filter hook input priority 0; meta l4proto {tcp, udp} th dport {${listen#*:}, ${gossip#*:}} drop; }
}
NFT
sleep 15
for _ in $(seq 40); do [ "$(voting_shards 0.1)" = 64 ] && break; sleep 1; done
[ "$(voting_shards 0.1)" = 64 ] || broken "node 0.1 did not take over"
halt KILL 0.1; sleep 5
nft delete table inet cut
for _ in $(seq 25); do kill -0 $first 2>/dev/null || break; sleep 1; done
if ! kill -0 $first 2>/dev/null; then wait $first; wrong "it exited with $?: $(tail -n 1 "$(home 0.0)/node.log")"; fi

right "it does"
