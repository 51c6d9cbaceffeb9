#!/usr/bin/env bash
# The reader of a node's log has stalled and its pipe is full, which since 459d689 does not stop the node.
# The kernel then refuses the node memory, as in outside/crash-looks-like-a-bad-setting.sh. CONTROL=1 reads the log.
. "$(dirname "$0")/lib.sh"
expect "the crashed node ends, so that its unit restarts it"
ulimit -c 0
must dev up --dir net --desks 1 --shards 16
stop_node 0
config=net/operators/0/node-0/node.toml
mkfifo log && exec 7<>log
dd if=/dev/zero of=log bs=4096 count=64 oflag=nonblock 2>/dev/null
[ -z "${CONTROL:-}" ] || cat log >/dev/null &
"$NOTERELAY" node run --config $config 2>log &
pid=$!
must node ready --config $config
prlimit --pid $pid --data=1000000 || broken "prlimit failed"
new_key w.key >/dev/null
memo=$(printf 'm%.0s' $(seq 120000))
for _ in $(seq 150); do try send --key w.key --to "$(address net/desks/0.key)" --amount 1 --asset USD --memo "$memo" --via 1; done 2>/dev/null
sleep 15
kill -0 $pid 2>/dev/null || right "it ended"
timeout 5 "$NOTERELAY" node ready --config $config --timeout 2s >/dev/null 2>&1 && broken "the node needed no more memory"
last=$(timeout 3 cat log | tr -d '\0' | grep -m 1 -E 'fatal error|panic|SIG|failed')
[ -n "$last" ] || broken "the node did not crash"
wrong "15 s after '$last' it was still there, and answered nobody"
