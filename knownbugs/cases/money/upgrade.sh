# The upgrade from the first release, which $NOTERELAY_OLD names (e5b2282).
OLD=$(command -v "${NOTERELAY_OLD:-}") && OLD=$(realpath "$OLD")
. "$(dirname "${BASH_SOURCE[0]}")/lib.sh"
. "$CASES/steps.sh"

old() { timeout 60 "$OLD" "$@" >out 2>err || broken "the old '$1' failed: $(head -c 300 err)"; }
old_key() { old keygen --out "$1"; }
# upgrade follows steps 3 to 6 of "Upgrading from e5b2282", for these desks' keys.
upgrade() {
  for o in 0 1 2 3 4; do stop TERM $o; start $o; done
  ready 0 1 2 3 4 || broken "the upgraded nodes are not ready"
  for key; do
    must desk protect --key "$key" --recovery "${key%.key}.recovery"
    must receive --key "$key" --credit-from none
  done
  must network trust --account net/treasury.toml
}
# carry_over ACCOUNT KEY... follows "Carrying wallets' balances over".
carry_over() {
  rm -f ./*.tally
  for key in "${@:2}"; do must desk tally --key "$key" --account "$1" --out "${key//\//-}.tally"; done
  for key in "${@:2}"; do must desk carry-over --key "$key" --account "$1" ./*.tally; done
}
# old_desk_pays DESKS starts a network under the first release, where $desk gets 100 USD and pays 10 to wallet.key.
old_desk_pays() {
  [ -n "$OLD" ] || broken "\$NOTERELAY_OLD names no program"
  old dev up --dir net --desks "$1"
  desk=net/desks/0.key
  for key in bank wallet; do old_key $key.key; done
  old send --key bank.key --to "$(address $desk)" --amount 100 --asset USD
  old receive --key $desk --credit-from anyone
  old pay --key $desk --to "$(address wallet.key)" --amount 10 --asset USD --id old
}
wallet_turns_down() {
  sed "/^trusted_accounts/d" net/network.toml >untrusting.toml
  sleep 1
  must receive --key wallet.key --network untrusting.toml --credit-from none
  sleep 1
}
