#!/usr/bin/env bash
# Under its default policy, Kubernetes replaces no pod that is not ready. The upgrade may be just what that desk needs.
. "$(dirname "$0")/kube.bash"
. "$(dirname "$0")/../lib.sh"
. "$CASES/steps.sh"
expect "after 'helm upgrade' with the new network file, the desk is ready again"
kube_up; controllers
must dev up --dir net --desks 1 --tellers 0 --shards 16
release() { helm $1 north charts/treasury --set image=noterelay:1,desks.fx.secret=fx --set-file network=$2,account=net/treasury.toml >helm.log 2>&1 || broken "helm $1 failed: $(tail -n 2 helm.log)"; }
POD=north-desk-fx-0
uid() { kubectl get pod $POD -o jsonpath='{.metadata.uid}'; }
release install net/network.toml
kubelet $POD
becomes $POD True 40 || broken "the desk did not start: $(tail -n 2 $POD.log kubelet.log)"
FIRST=$(uid)

MOVE=$(for o in 0 1 2 3 4; do echo "s/$(setting $o listen)/127.0.0.1:900$o/"; done)
sed "$MOVE" net/network.toml >new.toml
[ "${CONTROL:-}" = 1 ] && { release upgrade new.toml; sleep 3; }
for o in 0 1 2 3 4; do stop TERM $o; done
sed -i "$MOVE" net/network.toml net/operators/*/node-0/node.toml
start 0 1 2 3 4; ready 0 1 2 3 4 || broken "$FAULTS"
if [ "${CONTROL:-}" != 1 ]; then
  becomes $POD False 20
  release upgrade new.toml
  sleep 3
fi
for _ in $(seq 60); do python3 -c 'import urllib.request; urllib.request.urlopen("http://127.0.0.12:7502/healthz", timeout=1)' 2>/dev/null && right "it is ready"; sleep 1; done
wrong "Helm exited with 0 and all five operators vote, but 60 s later /healthz still fails, in $([ "$(uid)" = "$FIRST" ] && echo the same || echo a new) pod"
