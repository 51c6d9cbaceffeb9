#!/usr/bin/env bash
# Under release 04f6aac ($NOTERELAY_THIRD), a desk passes a wallet's 100 USD on to a bank that it lists. It hands over with an empty
# state folder, and leaves. The bank turns the payout down, and the heir lists the bank. CONTROL=1 hands over with the folder that paid.
OLD=$(realpath -e "${NOTERELAY_THIRD:-}" 2>/dev/null)
. "$(dirname "$0")/../ids/typescript.sh"
expect "the wallet has its 100 USD again"
[ -n "$OLD" ] || broken "\$NOTERELAY_THIRD names no program"
network 2
heir=net/desks/0.key desk=net/desks/1.key
other_treasury bank.key
bank=$(address bank.key)
new_key wallet.key >/dev/null
sed -i '/credit-from/d' $desk $heir
NOTERELAY=$OLD must receive --key $desk --credit-from "$bank"
must send --key bank.key --to "$(address $desk)" --amount 100 --asset USD
NOTERELAY=$OLD must receive --key $desk
NOTERELAY=$OLD must pay --key $desk --to "$(address wallet.key)" --amount 100 --asset USD
arrived wallet.key
must receive --key wallet.key
must pay --key wallet.key --to "$bank" --amount 100 --asset USD
arrived $desk
NOTERELAY=$OLD must receive --key $desk

[ -n "$CONTROL" ] || export NOTERELAY_STATE=$WORK/empty
must account hand-over --key $desk --to "$(address $heir)"
as() { must account "$2" --account net/treasury.toml --key "$1" "${@:3}"; }
as $heir propose --remove "$(address $desk)" --threshold 1 --out exit.change
as $heir sign --change exit.change --out heir.approval
for _ in $(seq 20); do
  must receive --key $heir --credit-from none
  try account sign --account net/treasury.toml --key $desk --change exit.change --out desk.approval
  [ "$RC" = 0 ] && break
done
as $desk apply --change exit.change ./*.approval

for _ in $(seq 50); do
  must receive --key bank.key --credit-from none
  [ -n "$(nr inbox --key $heir --json)" ] && break
done
must receive --key $heir
must receive --key $heir --credit-from "$bank"
held $heir USD
[ "$HELD" = 0 ] || wrong "the heir has them"
arrived wallet.key
must receive --key wallet.key
held wallet.key USD
[ "$HELD" = 100 ] && right "it has"
wrong "nobody has them"
