#!/usr/bin/env bash
# Cause: a shard's size takes up to 12 s to be measured, told to a sibling and saved there (internal/node/cluster/room.go). An heir goes by the last that it has.
# Trigger: a node dies just after it has taken 200 MB of notes, and its sibling, whose disk has 192 MiB, is restarted. CONTROL=1 waits 20 s first.
# It needs a mount namespace.
[ -n "${OWN_MOUNTS:-}" ] || { unshare -rm true || exit 2; OWN_MOUNTS=1 exec unshare -rm bash "$0"; }
. "$(dirname "$0")/../lib.sh"; . "$CASES/steps/recovery.sh"
# small_disk NODE MIB moves a node of operator 0 onto a file system of that size. The case must have a mount namespace of its own.
small_disk() {
  local data=$(home 0 $1)/data
  halt TERM $1
  mv $data moved && mkdir $data && mount -t tmpfs -o size=$2m,mode=700 disk $data && cp -a moved/. $data || broken "the small disk could not be made"
  trap "{ nr dev down --dir '$WORK/net'; umount -l '$WORK/$data'; } >/dev/null 2>&1; cleanup" EXIT
  sed -i 's/^grace_seconds = .*/grace_seconds = 5/' "$(config 0 $1)"
  must dev start --dir net --operator 0 --node $1
  ready 0 || broken "$FAULTS"
}
halt() { local pid=$(cat "$(home 0 $2)/node.pid"); kill -$1 $pid; ended $pid; }
used_mib() { du -sm "$(home 0 $1)/data/${2:-}" | cut -f 1; }
free_mib() { df -m --output=avail "$(home 0 $1)/data" | tail -n 1 | tr -d ' '; }
# long_memos TO COUNT has desk 0 make that many payments, with 100 KB of memo each.
long_memos() {
  python3 -c 'import base64, os, sys
print("id,to,amount,asset,memo")
for n in range(int(sys.argv[2])): print("row-%dx,%s,1,USD,m%s" % (n, sys.argv[1], base64.b64encode(os.urandom(75000)).decode()))' "$@" >rows.csv
  must pay --key net/desks/0.key --file rows.csv --id "run-$RANDOM" --timeout 50s
}
# watch_disk NODE RESERVE judges that node's disk for 30 s.
watch_disk() {
  local before=$(free_mib $1) least=99999 free saved=0
  [ $before -gt $2 ] || broken "the disk has only $before MiB free at the start"
  for _ in $(seq 60); do sleep 0.5; free=$(free_mib $1); [ $free -ge $least ] || least=$free; done
  for n in $(seq 10); do
    nr send --key net/bank.key --to "$(new_key to-$n.key)" --amount 1 --asset USD --via 0 --timeout 1s >out 2>err && saved=$((saved + 1))
  done
  local got="its free space went from $before to $free MiB (at least $least), with a reserve of $2, and the operator saved $saved of 10 notes"
  [ $free -ge $2 ] && right "$got"
  wrong "$got: $(grep -m1 '^noterelay' err | head -c 150)"
}
expect "a node that takes over its sibling's shards keeps its disk's reserve"
must dev up --dir net --desks 1 --tellers 0 --operators 3 --nodes-per-operator 2 --shards 16
DESK=net/desks/0.key
deposit $DESK 10000
long_memos "$(address $DESK)" 100
[ $(used_mib 0) -gt $(used_mib 1) ] && DEAD=0 HEIR=1 || DEAD=1 HEIR=0
small_disk $HEIR 192
long_memos "$(address $DESK)" 1900
control && sleep 20
halt KILL $DEAD
halt TERM $HEIR; must dev start --dir net --operator 0 --node $HEIR
watch_disk $HEIR 48
