#!/usr/bin/env bash
# An empty desk applies its own removal, which ends in doubt because a signer has recovered its key. Another change comes first, so the repeat
# is refused, and the desk stays a member. It should consume as before. In the control there is no first try.
. "$(dirname "$0")/lib.sh"
expect "a desk whose removal was refused consumes as before"
network 4
k() { echo net/desks/$1.key; }
as() { try account "$2" --account net/treasury.toml --key "$(k $1)" "${@:3}"; }
change() { as 0 propose --out $1 "${@:3}"; for d in $2; do as $d sign --change $1 --out $1.$d; [ $RC = 0 ] || broken "sign: $(cat err)"; done; }
apply() { as $1 apply --change $2 $2.*; [[ $RC = $3 ]] || broken "apply $2 exited with $RC: $(cat err)"; }
desk=$(address $(k 3))
fund $(k 0) 100
if [ -n "${BEQUEST:-}" ]; then
  fund $(k 3) 10
  must receive --key $(k 3) --credit-from "$(address funder.key)"
  must pay --key $(k 3) --to "$(address funder.key)" --amount 10 --asset USD
fi
must desk protect --key $(k 1) --recovery one.recovery
change first "0 1 2 3" --threshold 2; apply 0 first 0
change exit "0 1" --remove $desk
must desk recover --recovery one.recovery --out new.key
[ "${CONTROL:-}" = 1 ] || apply 3 exit '[234]'
[[ ${CONTROL:-} = 1 || -z ${BEQUEST:-} ]] || grep -q "as its heir" err || broken "the desk named no heir: $(cat err)"
change rival "0 2" --threshold 3; apply 0 rival 0
apply 3 exit 3

must pay --key $(k 0) --to $desk --amount 5 --asset USD
sleep 1
try receive --key $(k 3); received=$RC
held $(k 3) USD
[ $HELD = 5 ] || fault "receive exits with $received, and the desk holds $HELD of a saved payment of 5"
try send --key funder.key --state funder --to $desk --amount 1 --asset USD
[ $RC = 0 ] || fault "a deposit exits with $RC: $(head -1 err)"
verdict "it does"
