#!/usr/bin/env bash
# The first release ($NOTERELAY_OLD, e5b2282) pays a wallet 10 USD. After the upgrade that desk leaves without carrying over, and so does its heir.
# The last desk runs `desk carry-over --for` the first. With CONTROL=1 it is the heir of both.
. "$(dirname "$0")/upgrade.sh"
expect "the last desk carries the balance over"
old_desk_pays 3
second=net/desks/1.key last=net/desks/2.key
as() { must account "$2" --account net/treasury.toml --key "$1" "${@:3}"; }
# leaves DESK HEIR SIGNER...
leaves() {
  must account hand-over --key "$1" --to "$(address "$2")"
  sleep 1
  must receive --key "$2"
  rm -f exit.change ./*.approval
  as $last propose --remove "$(address "$1")" --threshold 1 --out exit.change
  for key in "${@:3}"; do as "$key" sign --change exit.change --out "${key##*/}.approval"; done
  as "$1" apply --change exit.change ./*.approval
}

upgrade $desk $second $last
[ -n "${CONTROL:-}" ] && heir=$last || heir=$second
leaves $desk $heir $desk $second $last
leaves $second $last $second $last
for key in $desk $second $last; do must desk tally --key "$key" --account net/treasury.toml --out "${key##*/}.tally"; done
try desk carry-over --key $last --account net/treasury.toml --for "$(address $desk)" ./*.tally
[ "$RC" = 0 ] && right "it does"
wrong "it exits with $RC: $(head -n 1 err)"
