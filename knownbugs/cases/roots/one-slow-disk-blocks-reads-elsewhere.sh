#!/usr/bin/env bash
# One operator's disk becomes slow: each fsync takes 8 s. A wallet makes one payment through it, which is saved at once.
# The other four operators are well, so they should go on serving that wallet's mailbox and balance.
# It is a race, so three operators are tried in turn. The fault is injected with strace.
# With CONTROL=1 the disk is just as slow, but its operator is killed after the payment.
. "$(dirname "$0")/lib.sh"
expect "four healthy operators serve a wallet's inbox and balance"
command -v strace >/dev/null || broken "strace is missing"
network
desk=$(address net/desks/0.key)
new_key wallet.key >/dev/null
fund wallet.key 100
must send --key funder.key --to "$(address wallet.key)" --amount 1 --asset USD --memo waits --state funder

for operator in 0 1 2; do
  must pay --key wallet.key --to "$desk" --amount 1 --asset USD --via $operator --timeout 30s
  sleep 4 # until the operator has nothing more to write
  pid=$(cat net/operators/$operator/node-0/node.pid)
  strace -qq -f -o /dev/null -p "$pid" -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_enter=8s 2>/dev/null &
  slowing=$!
  sleep 1
  grep -q '^TracerPid:.[1-9]' "/proc/$pid/status" || broken "strace could not attach"
  try pay --key wallet.key --to "$desk" --amount 1 --asset USD --via $operator
  paid=$RC began=$SECONDS
  [ "${CONTROL:-}" = 1 ] && kill -KILL "$pid"

  timeout 60 "$NOTERELAY" balance --key wallet.key --state onlooker >balance.out 2>balance.err &
  balance=$!
  try inbox --key wallet.key --state onlooker
  [ "$RC" = 0 ] || fault "'inbox' exited with $RC ($(head -n 1 err))"
  wait $balance || fault "'balance' exited with $? ($(head -n 1 balance.err))"
  until try balance --key wallet.key --state onlooker --via 4 --timeout 1s; [ "$RC" = 0 ] || [ $((SECONDS - began)) -gt 60 ]; do :; done
  [ -z "$FAULTS" ] || wrong "$FAULTS; the first read succeeded $((SECONDS - began)) s after the payment, which exited with $paid"
  [ "${CONTROL:-}" = 1 ] && break
  kill -KILL $slowing
  wait $slowing 2>/dev/null
done
right "they answered after $((SECONDS - began)) s"
