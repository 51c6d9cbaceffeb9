#!/usr/bin/env bash
# Operator 4 is down, and each fsync of operators 0 and 1 hangs. A new note should be refused, since no operator admits it.
# It shows most on a crowded machine. In the control, operators 0 and 1 are down too. It needs strace.
. "$(dirname "$0")/lib.sh"
expect "every new note is refused"
network
desk=$(address net/desks/0.key)
write() { nr send --key "$1.key" --state "$1.state" --to "$desk" --amount 1 --asset USD --timeout 3s >/dev/null 2>&1; }
for sender in $(seq 12); do new_key "$sender.key" >/dev/null; done

stop_node 4
for operator in 0 1; do
  [ "${CONTROL:-}" = 1 ] && { stop_node $operator; continue; }
  pid=$(cat net/operators/$operator/node-0/node.pid)
  strace -qq -f -o /dev/null -p "$pid" -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_enter=200s &
  sleep 1
  grep -q '^TracerPid:.[1-9]' "/proc/$pid/status" || broken "strace could not attach"
done
write 1 # which starts their syncs
sleep 4

senders=()
for sender in $(seq 12); do
  for _ in 1 2 3 4; do write "$sender"; echo $?; done >"$sender.statuses" &
  senders+=($!)
done
wait "${senders[@]}"
grep -qx 3 ./*.statuses || broken "no note was refused"
doubts=$(cat ./*.statuses | grep -cx 4)
[ "$doubts" = 0 ] || wrong "$doubts of 48 are in doubt"
right "they are"
