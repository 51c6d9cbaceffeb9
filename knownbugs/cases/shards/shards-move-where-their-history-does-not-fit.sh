#!/usr/bin/env bash
# Cause: cluster/room.go, measureRoom, weighs only the store. So all due shards begin to move, and tier/mend.go copies a part of each one's history until
#   the disk has no room. No move ends or is given up. The heir's debt makes the operator "a lost disk", though the source has everything.
# Trigger: plain use. A node is added, with room for the history of two shards, and more are due to it. CONTROL=1 gives it a large disk.
[ -n "${OWN_MOUNTS:-}" ] || OWN_MOUNTS=1 exec unshare -rm bash "$0"
. "$(dirname "$0")/../lib.sh"; . "$CASES/steps/recovery.sh"; . "$CASES/steps/chains.sh"
place() { echo "127.0.0.1:$(free_port)"; }
MOUNTS=
# volume FOLDER MIB moves a folder to a file system of that size. The case must have a mount namespace of its own.
volume() {
  mkdir -p $1; rm -f $1/store/BALLAST
  mv $1 moved && mkdir $1 && mount -t tmpfs -o size=$2m,mode=700 disk $1 && cp -a moved/. $1 && rm -r moved || broken "the small disk could not be made"
  MOUNTS+=" $WORK/$1"; trap "umount -l $MOUNTS; cleanup" EXIT
}
why() { grep -m1 '^noterelay' err | head -c 220; }
# sibling OPERATOR INDEX writes the settings of a further node.
sibling() {
  mkdir -p $(home $1 $2); sed -e "s|^index = .*|index = $2|; s|^join = .*|join = ['$(setting $1 gossip)']|" $(config $1) >$(config $1 $2)
  for k in listen gossip admin web; do sed -i "s|^$k = .*|$k = '$(place)'|" $(config $1 $2); done
}
expect "an added node takes the shards that fit, and its operator still has a whole copy"
must dev up --dir net --desks 1 --tellers 0 --operators 3 --shards 8 --hot-window-s 2 --set-up-only
for o in 0 1 2; do put $o gossip "'$(place)'"; done
start 0 1 2; ready 0 1 2 || broken "$FAULTS"
chains 8 48
for _ in $(seq 90); do [ $(mib $(home 0)/data/archive) -gt 95 -a $(mib $(home 0)/data/store) -lt 16 ] && break; sleep 1; done
sibling 0 1; D=$(home 0 1)/data; volume $D $(control && echo 400 || echo ${MIB:-48}); "$NOTERELAY" node run --config $(config 0 1) 2>added.log & sleep 25
try node ready --config "$(config 0)" --timeout 20s; [ $RC = 0 ] || fault "$(why)"
try node may-restart --config "$(config 1)"; [ $RC = 0 ] || fault "may-restart at another operator: $(why)"
GOT="the new node has $(du -sm $D/archive | cut -f 1) MiB of history (12 for a shard)"
[ -z "$FAULTS" ] || wrong "$GOT; $FAULTS"
right "$GOT"
