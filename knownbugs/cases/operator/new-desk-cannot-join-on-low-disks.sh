#!/usr/bin/env bash
# Expected: runbook, Full disk: "a change of members work[s] at every level". treasury.md makes `account join` its last step.
# What happens: with the disks just under their reserve, propose, sign and apply work, but `account join` is declined ("it starts
#   a chain only to consume notes"), and exits with 4 at every try. It works once there is room, or if a note waits for the new desk.
#   Nothing is lost. CONTROL=1 leaves the disks roomy, and passes. It needs root, for tmpfs in a mount namespace of its own.
# Likely cause: chain/room.go, affordChain, lets a chain with an empty mailbox start only for an amendment or from the ration,
#   which the joining transition does not draw on. Or the runbook should except joining.
if [ -z "${OWN_MOUNTS:-}" ]; then OWN_MOUNTS=1 exec unshare --mount --propagation private bash "$0" "$@"; fi
. "$(dirname "$0")/lib.sh"
trap '{ nr dev down --dir "$WORK/net"; umount "$WORK"/disk-*; } >/dev/null 2>&1; cleanup' EXIT
expect "a desk that is added on low disks joins"
must dev up --dir net --desks 1 --shards 16; nr dev down --dir net >/dev/null
for o in 0 1 2 3 4; do
  data=net/operators/$o/node-0/data; mkdir disk-$o; mount -t tmpfs -o size=320m t disk-$o || broken "no tmpfs"
  mv $data disk-$o/; ln -s "$WORK/disk-$o/data" $data
done
must dev up --dir net
K=net/desks/0.key; A=(--account net/treasury.toml)
must account card --role desk --name loans --key loans.key --out loans.card
# The reserve is 80 MiB, so 60 is the mildest level of "Full disk".
[ -n "${CONTROL:-}" ] || for o in 0 1 2 3 4; do fallocate -l $(($(df -m --output=avail disk-$o | tail -n 1) - 60))M disk-$o/other; done; sleep 3
must account propose "${A[@]}" --key $K --add loans.card --threshold 2 --out change
must account sign "${A[@]}" --key $K --change change --out approval
must account apply "${A[@]}" --key $K --change change approval
id=$(sed -n "s/trusted_accounts = \['\(.*\)'\]/\1/p" net/network.toml)
for _ in 1 2; do try account join "${A[@]}" --key loans.key --expect "$id"; [ "$RC" = 0 ] && break; done
[ "$RC" = 0 ] || wrong "join exited with $RC: $(grep -m1 noterelay: err)"
right "it did"
