# Steps that some cases share. Source it after lib.sh.
. "$CASES/steps.sh"
control() { [ "${CONTROL:-}" = 1 ]; }
ACCOUNT=(--account net/treasury.toml)
desk() { address net/desks/$1.key; }
deposit() { must send --key net/bank.key --to "$(desk $1)" --amount $2 --asset USD; must receive --key net/desks/$1.key --credit-from none; }
# hand_over DESK HEIR and remove DESK SIGNER... are the steps of docs/treasury.md, "A desk leaves".
hand_over() { must account hand-over --key net/desks/$1.key --to "$(desk $2)"; sleep 0.3; must receive --key net/desks/$2.key; }
remove() {
  must account propose "${ACCOUNT[@]}" --key net/desks/$2.key --remove "$(desk $1)" --threshold $(($# > 2 ? 2 : 1)) --out exit$1.change
  for d in "$@"; do must account sign "${ACCOUNT[@]}" --key net/desks/$d.key --change exit$1.change --out exit$1-$d.approval; done
  must account apply "${ACCOUNT[@]}" --key net/desks/$1.key --change exit$1.change exit$1-*.approval
}
# change KEY FLAG... has desks 0 and 1 sign that change, and the key apply it.
change() {
  local c=change-$RANDOM
  must account propose "${ACCOUNT[@]}" --key net/desks/0.key --threshold 2 --out $c "${@:2}"
  for d in 0 1; do must account sign "${ACCOUNT[@]}" --key net/desks/$d.key --change $c --out $c.$d; done
  must account apply "${ACCOUNT[@]}" --key $1 --change $c $c.?
}
