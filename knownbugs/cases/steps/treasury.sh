# Steps that some cases share. Source it after lib.sh.
TREASURY=net/treasury.toml CHANGES=0
# as KEY COMMAND [ARG...] runs an account command for $TREASURY.
as() { must account "$2" --account $TREASURY --key "$1" "${@:3}"; }
# signed "SIGNER..." FLAG... proposes a change, and has it signed. It sets CHANGE. change also applies it, with the first signer's key.
signed() {
  local key n=0
  CHANGE=change-$((++CHANGES))
  as "${1%% *}" propose "${@:2}" --out $CHANGE
  for key in $1; do as "$key" sign --change $CHANGE --out $CHANGE.$((n++)); done
}
change() { signed "$@"; as "${1%% *}" apply --change $CHANGE $CHANGE.*; }
deposit() { must send --key "${BANK_KEY:-net/bank.key}" --to "$(address "$1")" --amount "$2" --asset USD; must receive --key "$1" --credit-from none "${@:3}"; }
