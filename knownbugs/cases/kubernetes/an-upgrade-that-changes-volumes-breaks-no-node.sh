#!/usr/bin/env bash
# Kubernetes lets nobody change a StatefulSet's volume claims, and Helm does not take back the ConfigMap of an upgrade that failed.
. "$(dirname "$0")/kube.bash"
. "$(dirname "$0")/../lib.sh"
expect "after 'helm upgrade', passed or failed, a new pod's node starts with the settings, mounts and environment that Kubernetes holds"
kube_up
must dev up --dir net --desks 1 --tellers 0 --shards 16 --set-up-only

# pod RELEASE runs the node for 3 s as the kubelet would: in a root folder that has only the StatefulSet's mounts.
pod() {
  local root=$WORK/pod-$1 keys=
  kubectl get statefulset $1 -o jsonpath='{.spec.template.spec.containers[0].volumeMounts[*].mountPath}' >mounts
  for mount in $(cat mounts) /bin /proc /dev/shm /etc; do [ $mount = /home/node.toml ] || mkdir -p $root$mount; done
  kubectl get configmap $1 -o jsonpath="{.data.$1-0\.toml}" >$root/home/node.toml
  [ -s $root/home/node.toml ] || kubectl get configmap "$(kubectl get statefulset $1 -o jsonpath='{..configMap.name}')" -o jsonpath="{.data.$1-0\.toml}" >$root/home/node.toml
  echo "127.0.0.1 $1-0.$1 relay.example" >$root/etc/hosts
  cp net/network.toml $root/config/; cp net/operators/0/operator.key $root/keys/; cp "$NOTERELAY" $root/bin/noterelay
  for library in $(ldd "$NOTERELAY" 2>/dev/null | grep -o '/[^ ]*'); do cp --parents $library $root; done
  [ -z "$(kubectl get statefulset $1 -o jsonpath='{.spec.template.spec.containers[0].envFrom}')" ] || keys="AWS_ACCESS_KEY_ID=test AWS_SECRET_ACCESS_KEY=testtest"
  env -u AWS_ACCESS_KEY_ID -u AWS_SECRET_ACCESS_KEY $keys unshare --mount sh -c "mount --rbind /proc $root/proc && exec timeout 3 chroot $root /bin/noterelay node run --config /home/node.toml" 2>pod.err
  RC=$?
}
change() {
  local values=(--set image=noterelay:1,keySecret=key --set-file network=net/network.toml --set 'nodes.addresses={relay.example:7400}' --set 'nodes.settings=memory_mib = 128')
  ! helm template $1 charts/operator "${values[@]}" --set founding=true >helm.log 2>&1 && grep -q durableCounter.none helm.log || fault "a founding needs no choice of counter"
  helm install $1 charts/operator "${values[@]}" --set founding=true,durableCounter.none=true >helm.log 2>&1 || broken "the install failed: $(tail -n 2 helm.log)"
  pod $1; [ $RC = 124 ] || broken "the first pod's node exited with $RC: $(tail -n 2 pod.err)"
  [ "${CONTROL:-}" = 1 ] && set -- $1 'nodes.settings=memory_mib = 129'
  helm upgrade $1 charts/operator "${values[@]}" --set "$2" >helm.log 2>&1; local upgrade=$?
  pod $1
  [ $RC = 124 ] || fault "with $2 the upgrade exits with $upgrade ($(grep -o -m 1 'Forbidden: updates to statefulset spec\|field is immutable' helm.log | head -n 1)), and the next pod's node with $RC: $(tail -n 1 pod.err | head -c 220)"
}
change acme durableCounter.neverRestored=true
change bravo archive.bucket=http://127.0.0.1:9000/history,archive.secret=bucket
verdict "both nodes start"
