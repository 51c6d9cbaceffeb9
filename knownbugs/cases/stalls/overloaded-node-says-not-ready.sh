#!/usr/bin/env bash
# Five nodes share one core, and are offered more than they can take, with no fault. They should say "busy", and not "not ready".
# In the control, they are offered little, and may use all cores.
workload=$(realpath "$(dirname "$0")/../../../workloads/long-run.json")
. "$(dirname "$0")/lib.sh"
expect "no node says that it is not ready"
rate=100
[ "${CONTROL:-}" = 1 ] || { rate=10000; use_one_core; }
python3 -c 'import json, sys; json.dump(json.load(sys.stdin) | {"connections": 200, "wallets": 10000}, sys.stdout)' <"$workload" >load.json
timeout 200 "$NOTERELAY" bench load.json --rate $rate --duration 10s --dir run >report.json 2>err &
bench=$!
trap 'kill $bench 2>/dev/null; wait $bench; cleanup' EXIT # it stops its own nodes

# On one core the benchmark takes minutes to work off its notes, and reports only then. So read the counter that it would report.
said() {
  for admin in $(sed -n "s/^admin = '\(.*\)'$/\1/p" run/network/operators/*/node-0/node.toml 2>/dev/null); do
    curl -s -m 5 --noproxy '*' "http://$admin/metrics"
  done | awk '/^noterelay_declined_total\{reason="not_ready"\}/ { sum += $2 } END { print sum + 0 }'
}
while sleep 2 && kill -0 $bench 2>/dev/null; do
  count=$(said)
  [ "$count" = 0 ] || wrong "$count replies say so"
done
count=$(python3 -c 'import json; print(json.load(open("report.json")).get("declined", {}).get("not_ready", 0))') || broken "the run failed: $(tail -c 300 err)"
[ "$count" = 0 ] || wrong "$count replies say so"
right "none does"
