# Steps that some cases share. Source it after lib.sh.
. "$CASES/steps.sh"
# as KEY COMMAND [ARG...] runs an account command for the treasury of `dev up`.
as() { must account "$2" --account net/treasury.toml --key "$1" "${@:3}"; }
# signed "SIGNER..." FLAG... proposes a change, and has it signed. It sets CHANGE.
signed() {
  local key n=0
  CHANGE=change-$((++CHANGES))
  as "${1%% *}" propose "${@:2}" --out $CHANGE
  for key in $1; do as "$key" sign --change $CHANGE --out $CHANGE.$((n++)); done
}
CHANGES=0
# change "SIGNER..." FLAG... also applies it, with the first signer's key.
change() { signed "$@"; as "${1%% *}" apply --change $CHANGE $CHANGE.*; }
# soon COMMAND... repeats a test for 20 s.
soon() { local end=$((SECONDS + 20)); until "$@"; do [ $SECONDS -lt $end ] || return 1; sleep 0.2; done; }
has_mail() { nr inbox --key "$1" --state "$WORK/onlooker" 2>/dev/null | grep -q -- "${2:- USD}"; }
arrived() { soon has_mail "$@" || broken "nothing arrived for $1"; }
holds() { held "$1" USD; [ "$HELD" = "$2" ]; }
deposit() { must send --key "${BANK_KEY:-net/bank.key}" --to "$(address "$1")" --amount "$2" --asset USD; must receive --key "$1" "${@:3}"; }
# old ARG... runs the release that $OLD names.
old() { timeout 60 "$RELEASES/$OLD/noterelay" "$@" >out 2>err || broken "the old '$1' failed: $(head -c 300 err)"; }
# upgrade "DESK..." [FLAG...] follows docs/upgrading.md: it restarts the nodes, adds two tellers, and starts their host.
upgrade() {
  stop TERM 0 1 2 3 4; start 0 1 2 3 4
  ready 0 1 2 3 4 || broken "the upgraded nodes are not ready"
  must account card --role teller --name north --key tellers --out tellers.card --count 2
  change "$1" --add tellers.card --threshold 1 "${@:2}"
  must network trust --account net/treasury.toml --key "${1%% *}"
  "$NOTERELAY" teller run --account net/treasury.toml --key tellers --state host 2>host.log &
}
