#!/usr/bin/env bash
# Cause: the sign of use begins a side chain, which chain/room.go refuses under an eighth of the reserve, or once the token's ration is spent.
#   Wallet.ShowUse in client/internal/wallets/use.go drops that error, and nothing repeats it. The teller ignores that the wallet's own chain has consumed the advice.
# Trigger: a wallet's only use is a `receive`, or an `inbox`, while all five disks are nearly full. In the control they have room.
[ -n "${OWN_MOUNTS:-}" ] || OWN_MOUNTS=1 exec unshare -rm bash "$0"
. "$(dirname "$0")/../lib.sh"; . "$CASES/steps/members.sh"
# small_disks FLAG... starts a network in which each node's data is on 256 MiB, of which it keeps 64 in reserve.
small_disks() {
  local o data
  must dev up --dir net --shards 16 "$@"
  must dev down --dir net
  trap '{ kill -KILL $(jobs -p); wait; nr dev down --dir net; umount -l net/operators/*/node-0/data; } >/dev/null 2>&1; cleanup' EXIT
  for o in 0 1 2 3 4; do
    data=$(home $o)/data
    rm -f "$data/store/BALLAST"
    mv "$data" old && mkdir "$data" && mount -t tmpfs -o size=256m none "$data" && cp -a old/. "$data" && rm -r old || broken "no tmpfs could be mounted"
  done
  must dev up --dir net
}
# leave MIB OPERATOR... has another program fill their disks up to that much, and free_disks undoes that.
leave() { local o data; for o in "${@:2}"; do data=$(home $o)/data; rm -f $data/other; fallocate -l $(($(df --output=avail -B1 $data | tail -n 1) - $1 * 2 ** 20)) $data/other || broken "the disk could not be filled"; done; sleep 3; }
free_disks() { rm -f net/operators/*/node-0/data/other; sleep 3; ready 0 1 2 3 4; }
expect "money that a wallet has received or listed cannot be recalled"
small_disks --desks 2 --tellers 1
change net/desks/0.key --claim-period 1s
deposit 0 1000
sleep 4
for use in receive inbox; do must pay --key net/desks/0.key --to "$(new_key $use.key)" --amount 500 --asset USD --id $use; done
sleep 2
control || leave 5 0 1 2 3 4
for use in receive inbox; do
  must $use --key $use.key
  grep -q '500 USD' out || broken "$use showed no money"
  cat out err | grep -i recall >$use.warning
done
free_disks
for use in receive inbox; do
  try recall --key net/desks/0.key --id $use --timeout 20s
  case $RC in
    0) held $use.key USD; fault "$use showed 500 and exited with 0 ($([ -s $use.warning ] && echo with a || echo no) warning); the recall is saved, and the wallet has $HELD" ;;
    3) grep -q claimed err || broken "$(cat err)" ;;
    *) broken "recall exited with $RC" ;;
  esac
done
verdict "both recalls are refused"
