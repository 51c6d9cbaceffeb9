#!/usr/bin/env bash
# A desk first starts while every operator's disk is under its reserve, and stops. With room again, `receive` in another folder
# consumes an order, which operators then do not keep for a standby. CONTROL=1 leaves the disks roomy.
if [ -z "${SMALL_DISK:-}" ]; then
  SMALL_DISK=$(mktemp -d) && trap 'rmdir "$SMALL_DISK"' EXIT && unshare --mount true || exit 2
  SMALL_DISK=$SMALL_DISK unshare --mount bash "$0"
  exit
fi
mount -t tmpfs -o size=512m small "$SMALL_DISK" && export TMPDIR=$SMALL_DISK || exit 2
. "$(dirname "$0")/lib.sh"
expect "the standby lists the credited order, which is past the bookmark"
network
key=net/desks/0.key bank=$(new_key bank.key)
api() { curl -fsS --noproxy "*" -H "Authorization: Bearer $(cat secret)" "$(nr desk status --key $key --json | field url)$1"; }
await_low_disks() {
  for _ in $(seq 200); do [ "$(nr status --json 2>/dev/null | grep -o '"disk_full":true' | wc -l)" = "$1" ] && return; sleep 0.1; done
  broken "the number of low disks is not $1"
}
must receive --key $key --state main --credit-from "$bank"
if [ -z "${CONTROL:-}" ]; then
  fallocate -l "$(($(df --output=avail -BM . | tr -dc 0-9) - 100))M" filler || broken "the disk could not be filled"
  await_low_disks 5
fi
run_desk $key --state main --secret secret --timeout 2s || broken "the desk did not start: $(tail -n 1 desk.err)"
must desk stop --key $key
wait $DESK_PID
rm -f filler
await_low_disks 0

must send --key bank.key --to "$(address $key)" --amount 1000 --asset USD --memo order-17
must receive --key $key --state other # with no --handled, so it only looks
run_desk $key --state standby --secret secret || broken "the standby did not start: $(tail -n 1 desk.err)"
mark=$(api /v1/desk | field bookmark)
api "/v1/events?after=$mark&follow=false" >events || broken "the standby gives no events"
grep -q order-17 events && right "it does"
wrong "the bookmark is $mark and the balances are $(api /v1/balances), but no event has the order"
