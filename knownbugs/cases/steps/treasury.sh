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
soon() { local end=$((SECONDS + ${PATIENCE:-20})); until "$@"; do [ $SECONDS -lt $end ] || return 1; sleep 0.1; done; }
has_mail() { nr inbox --key "$1" --state "$WORK/onlooker" 2>&1 | grep -q -- "${2:- USD}"; }
arrived() { soon has_mail "$@" || broken "nothing arrived for $1"; }
deposit() { must send --key "${BANK_KEY:-net/bank.key}" --to "$(address "$1")" --amount "$2" --asset USD; must receive --key "$1" --credit-from none "${@:3}"; }
# second_treasury follows docs/treasury.md, "Found it", in the folder b. It sets B_HOST.
second_treasury() {
  mkdir b
  must account card --role desk --name fx --key b/0.key --out b/0.card
  must account card --role desk --name rates --key b/1.key --out b/1.card
  must account card --role auditor --name audit --key b/auditor.key --out b/auditor.card
  must account card --role bank --name harbour --key b/bank.key --out b/bank.card
  must account card --role teller --name south --key b/tellers --out b/tellers.card --count 2
  must account found --name second --out b/treasury.toml "$@" b/*.card
  local id=$(grep -om1 '[0-9a-f]\{64\}' out) desk
  for desk in 0 1; do must account join --account b/treasury.toml --key b/$desk.key --expect "$id"; done
  must network trust --account b/treasury.toml
  "$NOTERELAY" teller run --account b/treasury.toml --key b/tellers --state b/host --expect "$id" 2>b/host.log &
  B_HOST=$!
}
