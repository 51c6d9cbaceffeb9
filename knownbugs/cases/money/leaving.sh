# The steps of leaving a treasury. Source it in place of lib.sh.
. "$(dirname "${BASH_SOURCE[0]}")/lib.sh"
# other_treasury NAME... founds a second treasury, which nobody trusts, and has those desks join it.
other_treasury() {
  local name id
  for name; do must account card --role desk --name $name --key $name.key --out $name.card; done
  must account found --name other --out other.toml $(printf "%s.card " "$@")
  id=$(grep -om1 "[0-9a-f]\{64\}" out)
  for name; do must account join --account other.toml --key $name.key --expect "$id"; done
}
# hand_over KEY HEIR_KEY and remove ACCOUNT KEY HEIR_KEY are the two halves of leaving a treasury of two desks.
hand_over() {
  must account hand-over --key "$1" --to "$(address "$2")"
  sleep 1
  must receive --key "$2"
}
remove() {
  rm -f exit.change ./*.approval
  must account propose --account "$1" --key "$3" --remove "$(address "$2")" --threshold 1 --out exit.change
  must account sign --account "$1" --key "$3" --change exit.change --out heir.approval
  try account sign --account "$1" --key "$2" --change exit.change --out leaver.approval
  if [ "$RC" = 3 ]; then # something has reached the desk since, which it must hand over too
    hand_over "$2" "$3"
    must account sign --account "$1" --key "$2" --change exit.change --out leaver.approval
  fi
  must account apply --account "$1" --key "$2" --change exit.change heir.approval leaver.approval
}
# gather AMOUNT KEY... has the keys receive until they hold that much together, for about 10 s. It sets SUM.
gather() {
  local key
  for _ in $(seq 12); do
    sleep 0.6
    SUM=0
    for key in "${@:2}"; do must receive --key "$key"; held "$key" USD; SUM=$((SUM + HELD)); done
    [ "$SUM" = "$1" ] && return
  done
}
# forge runs $FORGER, a build of the source after alter.sh. Everyone else runs $NOTERELAY.
forge() { [ -x "${FORGER:-}" ] || broken "\$FORGER names no program"; timeout 60 "$FORGER" "$@" >out 2>err || broken "the forger failed: $(cat err)"; }
# retire KEY HEIR_KEY ACCOUNT has a desk hand over and leave.
retire() { hand_over "$1" "$2"; remove "$3" "$1" "$2"; }
