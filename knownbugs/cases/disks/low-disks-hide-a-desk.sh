#!/usr/bin/env bash
# A desk starts while every operator's disk is under its reserve. A second one then starts with --yield, from another
# folder, and must leave the first alone. CONTROL=1 leaves the disks roomy.
if [ -z "${SMALL_DISK:-}" ]; then
  SMALL_DISK=$(mktemp -d) && trap 'rmdir "$SMALL_DISK"' EXIT && unshare --mount true || exit 2
  SMALL_DISK=$SMALL_DISK unshare --mount bash "$0"
  exit
fi
mount -t tmpfs -o size=512m small "$SMALL_DISK" && export TMPDIR=$SMALL_DISK || exit 2
. "$(dirname "$0")/lib.sh"
expect "the second desk yields"
network
if [ -z "${CONTROL:-}" ]; then
  fallocate -l "$(($(df --output=avail -BM . | tr -dc 0-9) - 100))M" filler || broken "the disk could not be filled"
  for _ in $(seq 100); do [ "$(nr status --json 2>/dev/null | grep -o '"disk_full":true' | wc -l)" = 5 ] && break; sleep 0.1; done
fi
run_desk net/desks/0.key --yield --credit-from none --timeout 2s || broken "the desk did not start: $(tail -n 1 desk.err)"
sleep 3 # in which it tries to announce itself
XDG_STATE_HOME=$WORK/elsewhere timeout 10 "$NOTERELAY" desk run --key net/desks/0.key --yield --state standby >out 2>err
[ $? = 5 ] && right "it does"
kill -0 $DESK_PID 2>/dev/null && broken "the first desk still runs, and the second says: $(tail -n 1 err)"
wrong "it stopped the first: $(tail -n 1 desk.err)"
