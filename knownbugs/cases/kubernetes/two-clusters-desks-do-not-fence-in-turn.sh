#!/usr/bin/env bash
# The same release in two clusters has one host name and one path for its state. Kubernetes restarts a container however it ends.
. "$(dirname "$0")/../lib.sh"
expect "the second pod yields with 5, and the running desk is never fenced"
unshare --uts --mount true || broken "it needs namespaces"
must dev up --dir net --desks 1 --tellers 0 --shards 16
mkdir volume first second
# pod VOLUME NAME is the chart's container, with Kubernetes' only restart policy for a StatefulSet.
pod() {
  until [ -e over ]; do
    env -u NOTERELAY_STATE XDG_STATE_HOME="$WORK/volume" unshare --uts --mount sh -c \
      'echo $$ >$1.pid; hostname $2 && mount --bind $1 volume && exec "$0" desk run --yield --key net/desks/0.key' "$NOTERELAY" $1 $2 >/dev/null 2>>$1.log
    echo $? >>$1.exits
    [ -e over ] || sleep 2
  done
}
touch first.exits second.exits
pod first north-desk-fx-0 &
sleep 4
[ -s first.exits ] && { touch over; broken "the first desk did not start: $(tail -n 1 first.log)"; }
pod second "$([ "${CONTROL:-}" = 1 ] && echo south || echo north)-desk-fx-0" &
for _ in $(seq 25); do try send --key net/bank.key --to "$(address net/desks/0.key)" --amount 1 --asset USD; sleep 1; done
FIRST=$(xargs <first.exits) SECOND=$(xargs <second.exits)
touch over; sleep 0.5; kill $(cat first.pid second.pid) 2>/dev/null; wait
[ -z "$FIRST" ] && right "the first desk runs on, and the second exited with $SECOND"
wrong "in 25 s the first desk exited with $FIRST and the second with $SECOND, each fenced by the other: $(grep -m 1 '^noterelay:' first.log)"
