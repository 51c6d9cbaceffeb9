# Shared by the cases that begin under release 04f6aac, which $NOTERELAY_THIRD names. Source it in place of lib.sh.
OLD=$(realpath -e "${NOTERELAY_THIRD:-}" 2>/dev/null)
. "$(dirname "${BASH_SOURCE[0]}")/../ids/typescript.sh"
heir=net/desks/0.key desk=net/desks/1.key

as() { must account "$2" --account net/treasury.toml --key "$1" "${@:3}"; }

# desk_with_bank starts a network, where $bank deposits 100 USD at $desk. That lists it, and $heir does not.
desk_with_bank() {
  [ -n "$OLD" ] || broken "\$NOTERELAY_THIRD names no program"
  network 2
  other_treasury bank.key
  bank=$(address bank.key)
  sed -i '/credit-from/d' $desk $heir
  NOTERELAY=$OLD must receive --key $desk --credit-from "$bank"
  must send --key bank.key --to "$(address $desk)" --amount 100 --asset USD
  NOTERELAY=$OLD must receive --key $desk
}

# name_as_desk KEY has the treasury list a key, which does not join.
name_as_desk() {
  cp "$1" card.key
  must account card --role desk --name loans --key card.key --out loans.card
  as $desk propose --add loans.card --threshold 2 --out loans.change
  for key in $desk $heir; do as $key sign --change loans.change --out "${key##*/}.signed"; done
  NOTERELAY=$OLD as $desk apply --change loans.change ./*.signed
}

desk_leaves() {
  must account hand-over --key $desk --to "$(address $heir)"
  as $heir propose --remove "$(address $desk)" --threshold 1 --out exit.change
  as $heir sign --change exit.change --out heir.approval
  for _ in $(seq 20); do
    must receive --key $heir --credit-from none
    try account sign --account net/treasury.toml --key $desk --change exit.change --out desk.approval
    [ "$RC" = 0 ] && break
  done
  as $desk apply --change exit.change ./*.approval
}

# payout_comes_back has the bank turn it down, and the heir receive before and after it lists the bank. It sets HELD to the heir's balance.
payout_comes_back() {
  for _ in $(seq 50); do
    must receive --key bank.key --credit-from none
    [ -n "$(nr inbox --key $heir --json)" ] && break
  done
  arrived $heir
  must receive --key $heir
  must receive --key $heir --credit-from "$bank"
  held $heir USD
}

# pays_bob DESK AMOUNT has wallet.key pay $bob through a desk, and gives the verdict.
pays_bob() {
  must pay --key wallet.key --to "$bob" --amount "$2" --asset USD
  arrived "$1"
  must receive --key "$1"
  for _ in $(seq 50); do
    must receive --key bob.key
    held bob.key USD
    [ "$HELD" = "$2" ] && right "he has"
    must receive --key wallet.key --json
    [ -s out ] && wrong "they came back: $(field memo <out)"
  done
  broken "the payment neither arrived nor came back"
}
