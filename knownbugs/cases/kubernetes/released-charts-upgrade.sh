#!/usr/bin/env bash
# Installs the charts of 31ef0d4c, and upgrades them by the steps of docs/deploying.md.
. "$(dirname "$0")/kube.bash"
. "$(dirname "$0")/../lib.sh"
expect "both upgrade, and the node gets a counter"
kube_up; controllers
must dev up --dir net --desks 1 --tellers 0 --shards 16 --set-up-only
git -C "$PROJECT" archive 31ef0d4c deploy/charts | tar -x || broken "the release is missing"
for chart in operator treasury; do helm dependency update --skip-refresh deploy/charts/$chart >/dev/null; done
acme() { helm $1 acme $2/operator --set image=noterelay:1,keySecret=key --set-file network=net/network.toml --set 'nodes.addresses={a.example:7400,b.example:7400}' "${@:3}" >helm.log 2>&1; }
north() { helm $1 north $2/treasury --set image=noterelay:1,desks.fx.secret=fx,desks.gold.secret=gold --set-file network=net/network.toml,account=net/treasury.toml "${@:3}" >helm.log 2>&1; }
step() { kubectl delete $(sed -n "s/.*Run 'kubectl delete \([^']*\)'.*/\1/p" helm.log) --wait=false >/dev/null || wrong "no step: $(cat helm.log)"; sleep 5; }
kube-controller-manager --kubeconfig kubeconfig --controllers garbagecollector --leader-elect=false --secure-port 0 >gc.log 2>&1 &
acme install deploy/charts && north install deploy/charts || broken "$(cat helm.log)"
sleep 10
acme upgrade charts || { step; acme upgrade charts || wrong "$(cat helm.log)"; }
[ "$(kubectl get statefulset acme -o jsonpath='{.spec.updateStrategy.type}')" = OnDelete ] || fault "Kubernetes replaces the nodes, though none has caught up"
grep -q 'node may-restart' helm.log || fault "the upgrade does not say how to replace the nodes"
north upgrade charts --set image=noterelay:2 || { step; north upgrade charts --set image=noterelay:2 || wrong "$(cat helm.log)"; }
acme upgrade charts --set durableCounter.neverRestored=true || { step; acme upgrade charts --set durableCounter.neverRestored=true || wrong "$(cat helm.log)"; }
for pod in acme-0 acme-1; do
  kubectl delete pod $pod >/dev/null; sleep 8
  kubectl get pod $pod -o jsonpath='{..claimName}' | grep -q counter || fault "$pod has no counter"
done
[ "$(kubectl get pod north-desk-fx-0 -o jsonpath='{.spec..image}')" = noterelay:2 ] || fault "the desk was not replaced"
verdict "they do"
