#!/usr/bin/env bash
# Cause: a shard moves with a copy of its history, and its source erases only the store's keys (host.Erase). Nothing deletes its packs.
# Trigger: the default archive has brought a disk under its reserve, and the operator adds a node. CONTROL=1 grows the disk instead.
[ -n "${OWN_MOUNTS:-}" ] || OWN_MOUNTS=1 exec unshare -rm bash "$0"
. "$(dirname "$0")/../lib.sh"; . "$CASES/steps/recovery.sh"
expect "a full node that has handed shards to an added node takes notes again"
long_history
disk 80; sleep 3
BEFORE=$(used) MOVED=0
if control; then mount -o remount,size=400m "$(home 0)/data"; else add_node; fi
try node ready --config "$(config 0)" --timeout 40s
GOT="$MOVED of 8 shards moved, and the disk went from $BEFORE to $(used)"
[ $RC = 0 ] && right "$GOT"
wrong "$GOT; $(tail -n 2 err | head -n 1)"
