#!/bin/bash
# Likely cause: a standby waits four times its slowest look, starts again after one that fails, and then needs many round trips.
# Trigger: each fsync at the operators takes 400 ms, while a desk trades. The active host of the tellers then dies.
# CONTROL=1 keeps the active host, with the same disks. CONTROL=2 kills it, with quick disks.
. "$(dirname "$0")/../lib.sh"; . "$CASES/steps.sh"
expect "a wallet can pay within 45 s of the death of its teller's host, while a desk can"
command -v strace >/dev/null || broken "strace is missing"
must dev up --dir net --desks 2 --tellers 1 --shards 16; must dev down --dir net
start 0 1 2 3 4; ready 0 1 2 3 4 || broken "$FAULTS"
ADMIN=127.0.0.1:$(python3 -c 'import socket; print(socket.create_server(("127.0.0.1", 0)).getsockname()[1])')
host() { exec "$NOTERELAY" teller run --account net/treasury.toml --key net/tellers --state "$@" 2>$1.log; }
host first & FIRST=$!
SHOP=$(address net/desks/1.key) WALLET=$(new_key wallet.key)
must send --key net/bank.key --to "$(address net/desks/0.key)" --amount 100000 --asset USD
must receive --key net/desks/0.key
run_desk net/desks/0.key || broken "the desk did not start"
must pay --key net/desks/0.key --to "$WALLET" --amount 500 --asset USD
for _ in $(seq 50); do held wallet.key USD; [ "$HELD" = 500 ] && break; sleep 0.2; done
must pay --key wallet.key --to "$SHOP" --amount 1 --asset USD --id first
host second --admin $ADMIN &
sleep 2
[ "${CONTROL:-}" = 2 ] || for o in 0 1 2 3 4; do
  strace -f -qq -o /dev/null -p $(pids $o) -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_enter=${DELAY:-400ms} 2>strace.err &
done
for _ in 1 2 3; do while :; do nr pay --key net/desks/0.key --to "$SHOP" --amount 1 --asset USD --id d$RANDOM$RANDOM >/dev/null 2>&1; echo $? >>desk.rc; sleep 0.1; done & done
sleep 4
[ "${CONTROL:-}" = 1 ] || kill -KILL $FIRST
: >desk.rc; SECONDS=0
while [ $SECONDS -lt 45 ]; do
  try pay --key wallet.key --to "$SHOP" --amount 2 --asset USD --id lamp --timeout 15s
  [ $RC = 0 ] && right "it was saved after $SECONDS s"
done
SAVED=$(grep -cx 0 desk.rc)
[ $SAVED -ge 10 ] || broken "the desk could not pay either"
wrong "still exit $RC after $SECONDS s, while $SAVED of the desk's $(wc -l <desk.rc) payments were saved. The standby was active $(grep -c msg=active second.log) times, and its /healthz says: $(curl -s --noproxy '*' -w ' %{http_code}' http://$ADMIN/healthz)"
