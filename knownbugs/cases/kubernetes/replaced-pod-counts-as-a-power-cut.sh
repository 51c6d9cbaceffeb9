#!/usr/bin/env bash
# Cause: deploy/charts/operator/templates/config.yaml sets no `runtime`, so the write counter is in /dev/shm. That belongs to the pod, and not to the machine. It outlasts
# a container's restart, but not an eviction, which replaces the pod, and under memory or disk pressure gives no time to stop. The chart has no value for --disk-is-current.
# Trigger: two operators are down, and a third's pod is evicted and replaced on the same machine with the same volumes. CONTROL=1 restarts only its container.
. "$(dirname "$0")/../lib.sh"
. "$CASES/steps.sh"
expect "with three operators up, and no machine rebooted, a note is saved"
unshare --mount true || broken "it needs namespaces"
must dev up --dir net --desks 1 --tellers 0 --shards 16 --set-up-only
grep -q '^ *runtime =' "$PROJECT/deploy/charts/operator/templates/config.yaml" || sed -i "s/^runtime = .*/runtime = ''/" "$(config 0)"
pod() { mkdir -p $1; unshare --mount sh -c 'mount --bind $1 /dev/shm && exec "$0" node run --config $2' "$NOTERELAY" $1 "$(config 0)" 2>>"$(home 0)/node.log" & }
pod first; start 1 2 3 4
ready 0 1 2 3 4 || broken "$FAULTS"
stop KILL 3 4
note=(send --key net/bank.key --to "$(address net/desks/0.key)" --amount 1 --asset USD --timeout 3s)
must "${note[@]}"
stop KILL 0
pod "$([ "${CONTROL:-}" = 1 ] && echo first || echo second)"
for ((END = SECONDS + 30; SECONDS < END; )); do try "${note[@]}"; [ $RC = 0 ] && right "it is"; sleep 1; done
wrong "after 30 s 'send' still exits with $RC. $(nr node status --config "$(config 0)" 2>&1 | grep -m 1 'This node waits')"
