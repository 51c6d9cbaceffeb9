# The runbook's steps, for scripts that have sourced lib.sh.
home() { echo "net/operators/$1/node-${2:-0}"; }
config() { echo "$(home "$@")/node.toml"; }
pids() { cat net/operators/$1/node-*/node.pid; }
ended() { for pid in "$@"; do while grep -qsP '^State:\t[^ZX]|^Threads:\t(?![01]$)' /proc/$pid/status; do sleep 0.02; done; done; }
# stop SIGNAL OPERATOR... signals them all at once, and waits until they have ended.
stop() { local all; all=$(for o in "${@:2}"; do pids $o; done); kill -$1 $all; ended $all; }
start() {
  for o in "$@"; do for c in net/operators/$o/node-*/node.toml; do
    "${PROGRAM:-$NOTERELAY}" node run --config $c ${FLAGS:-} 2>>"${c%toml}log" &
  done; done
}
ready() {
  for o in "$@"; do for c in net/operators/$o/node-*/node.toml; do
    nr node ready --config $c --timeout 40s >/dev/null 2>ready.err || { fault "$c is not ready: $(tail -n 2 ready.err)"; nr node status --config $c >&2; tail -n 5 ${c%toml}log >&2; return 1; }
  done; done
}
reboot() { for o in "$@"; do sed -i "s|^runtime = .*|runtime = 'boot-$RANDOM$RANDOM'|" net/operators/$o/node-*/node.toml; done; }
# sign SEAT FOLDER SIGNER... drafts the handover of a seat to the card in a folder, and has it signed.
sign() {
  cp net/network.toml $2/network.toml
  must network update --network $2/network.toml
  must seat propose --network $2/network.toml --replace $1 --card $2/card.toml --out $2/handover
  local id=$(sed -n 's/^Its id is //p' out)
  for o in "${@:3}"; do must seat sign --config "$(config $o)" --handover $2/handover --expect $id; done
  must seat take --network $2/network.toml --handover $2/handover
}
# rotate OPERATOR SIGNER... gives the operator a new key. No other party's network file is updated.
rotate() {
  local next=next-$1-$RANDOM
  must operator new --dir $next --name operator-$1 --seed "$(setting $1 listen)" --web "ws://$(setting $1 web)/relay"
  sign $1 $next "${@:2}"
  stop TERM $1
  mv $next/operator.key net/operators/$1/operator.key
  sed -i "s|^network = .*|network = '$WORK/$next/network.toml'|" net/operators/$1/node-*/node.toml
  start $1
}

# Operators 3 and 4 must be down. What only the others held is given up.
lose_three_disks_and_recover() {
  sleep 2
  stop KILL 0 1 2
  for o in 0 1 2; do rm -rf net/operators/$o/node-*/data; done
  start 0 1 2 3 4
  sleep 3
  recovering=
  for node in net/operators/*/node-*/node.toml; do
    nr node recover --config "$node" --timeout 60s >/dev/null 2>&1 &
    recovering+=" $!"
  done
  wait $recovering
  ready 0 1 2 3 4 || broken "$FAULTS"
}
