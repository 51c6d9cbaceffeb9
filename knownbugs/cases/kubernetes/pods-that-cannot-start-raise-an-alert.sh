#!/usr/bin/env bash
# A pod with no address is no target, and so has no `up`. This needs a Prometheus that has kubernetes_sd_configs, as conda-forge's does.
. "$(dirname "$0")/kube.bash"
. "$(dirname "$0")/../lib.sh"
expect "a page is raised for the desk, and one for the tellers, when they run nowhere"
kube_up; controllers
must dev up --dir net --desks 1 --tellers 1 --shards 16 --set-up-only
. "$CASES/steps.sh"
start 0 1 2 3 4; ready 0 1 2 3 4 || broken "$FAULTS"
must account show --account net/treasury.toml --key net/auditor.key
ID=$(grep -o '[0-9a-f]\{64\}' out | head -n 1)
helm install north charts/treasury --set image=noterelay:1,desks.fx.secret=fx,tellers.keySecret=tellers,tellers.tokenSecret=token --set-string tellers.accountID=$ID \
  --set-file network=net/network.toml,account=net/treasury.toml >helm.log 2>&1 || broken "the install failed: $(tail -n 2 helm.log)"
PODS="north-desk-fx-0 north-tellers-0 north-tellers-1" KUBELETS=
for pod in $PODS; do kubelet $pod; KUBELETS+=" $!"; done
cat >prometheus.yml <<YAML
global: {scrape_interval: 2s, evaluation_interval: 2s}
rule_files: ["$PROJECT/deploy/alerts.yml"]
scrape_configs:
  - job_name: podMonitor/default/north/0
    kubernetes_sd_configs: [{role: pod, kubeconfig_file: "$KUBECONFIG"}]
    relabel_configs:
      - {action: keep, source_labels: [__meta_kubernetes_pod_label_app_kubernetes_io_instance], regex: north}
      - {action: keep, source_labels: [__meta_kubernetes_pod_container_port_name], regex: admin}
      - {source_labels: [__meta_kubernetes_pod_name], target_label: pod}
      - {source_labels: [__meta_kubernetes_pod_label_desk], target_label: desk}
      - {source_labels: [__meta_kubernetes_pod_label_tellers], target_label: tellers}
      - {source_labels: [__meta_kubernetes_pod_label_app_kubernetes_io_name], target_label: job}
YAML
prometheus --config.file prometheus.yml --storage.tsdb.path series --web.listen-address 127.0.0.1:9090 >prometheus.log 2>&1 &
# ask QUERY LABEL prints that label of each series.
ask() { python3 -c 'import json, sys, urllib.parse, urllib.request
print(*sorted(r["metric"][sys.argv[2]] for r in json.load(urllib.request.urlopen("http://127.0.0.1:9090/api/v1/query?query=" + urllib.parse.quote(sys.argv[1])))["data"]["result"]))' "$@" 2>/dev/null; }
for pod in $PODS; do becomes $pod True 30 || broken "$pod did not start: $(tail -n 2 $pod.log kubelet.log)"; done
for _ in $(seq 30); do [ "$(ask 'up == 1' pod)" = "$PODS" ] && break; sleep 1; done
[ "$(ask 'up == 1' pod)" = "$PODS" ] || broken "Prometheus does not scrape the pods: $(tail -n 1 prometheus.log)"

if [ "${CONTROL:-}" = 1 ]; then kill $KUBELETS; else for pod in $PODS; do touch $pod.nowhere; done; kubectl delete pod $PODS --wait=false >/dev/null; fi
for _ in $(seq 90); do
  sleep 1
  PAGES=$(ask 'ALERTS{severity="page",alertstate="firing"}' alertname)
  [[ $PAGES = *Desk* && $PAGES = *Teller* ]] && right "$PAGES"
done
wrong "for 90 s the pods were $(kubectl get pods -o jsonpath='{.items[*].status.phase}'), and the alerts that fire or are pending are: '$(ask ALERTS alertname)'"
