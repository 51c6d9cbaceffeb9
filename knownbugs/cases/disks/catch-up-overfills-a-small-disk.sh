#!/usr/bin/env bash
# Node 0.0 has a disk of 640 MiB, which is about 73% full, and is ready. It loses that disk, and gets an empty one of the same size.
# It must catch up. With CONTROL=1 the new disk has 2 GiB. It needs root. Run it from the project's root.
[ -n "${OWN_MOUNTS:-}" ] || OWN_MOUNTS=1 exec unshare -m bash "$0"
filler=$(mktemp) && go build -o "$filler" "$(dirname "$0")/fill.go" || exit 2
. "$(dirname "$0")/../shards/shards.sh"
mv "$filler" fill
data=$(home 0.0)/data
trap '{ nr dev down --dir net; umount -l "$data"; } >/dev/null 2>&1; cleanup' EXIT
expect "the node catches up on a disk of the size that held its data"
network
halt TERM 0.0
mv "$data" plain && mkdir "$data" && mount -t tmpfs -o size=640m disk "$data" && cp -a plain/. "$data" || broken "no disk could be mounted"
start 0.0
used() { df --output=pcent "$data" | tail -n 1 | tr -d ' '; }
for _ in $(seq 8); do ./fill 512 100000 >filled; sleep 1; done
sleep 10
all_ready 0.0
before=$(used)
halt KILL 0.0
umount -l "$data" && mount -t tmpfs -o size="$(control && echo 2g || echo 640m)" disk "$data" || broken "no second disk"
"$NOTERELAY" node run --config "$(config 0.0)" 2>>"$(home 0.0)/node.log" &
try node ready --config "$(config 0.0)" --timeout 40s
[ "$RC" = 0 ] && right "it did"
wrong "the old disk was $before full; after 40 s the new one is $(used) full, and '$(admin 0.0 /readyz)'"
