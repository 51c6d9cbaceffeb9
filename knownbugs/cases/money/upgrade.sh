# The upgrade from the first release, which $NOTERELAY_OLD names (e5b2282).
OLD=$(command -v "${NOTERELAY_OLD:-}") && OLD=$(realpath "$OLD")
. "$(dirname "${BASH_SOURCE[0]}")/lib.sh"
. "$CASES/steps.sh"

old() { timeout 60 "$OLD" "$@" >out 2>err || broken "the old '$1' failed: $(head -c 300 err)"; }
old_key() { old keygen --out "$1"; }
# upgrade follows docs/upgrading.md, for these desks' keys.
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
