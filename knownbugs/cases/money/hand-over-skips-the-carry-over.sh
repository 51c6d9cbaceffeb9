#!/usr/bin/env bash
# The first release ($NOTERELAY_OLD, e5b2282) pays a wallet 10 of a desk's 100 USD. After the upgrade that desk hands over from an empty state folder,
# and leaves. The wallet turns the 10 down before the heir runs `desk carry-over --for`, and the return is lost. With CONTROL=1 the folder that paid hands over.
. "$(dirname "$0")/upgrade.sh"
expect "the heir has 100 USD"
old_desk_pays 2
heir=net/desks/1.key
as() { must account "$2" --account net/treasury.toml --key "$1" "${@:3}"; }

upgrade $desk $heir
[ -n "${CONTROL:-}" ] || state=(--state empty)
must account hand-over --key $desk --to "$(address $heir)" "${state[@]}"
as $heir propose --remove "$(address $desk)" --threshold 1 --out exit.change
as $heir sign --change exit.change --out heir.approval
for _ in $(seq 20); do
  must receive --key $heir
  try account sign --account net/treasury.toml --key $desk --change exit.change --out desk.approval
  [ "$RC" = 0 ] && break
done
as $desk apply --change exit.change ./*.approval
for _ in 1 2 3; do wallet_turns_down; done
must receive --key $heir
for key in $desk $heir; do must desk tally --key "$key" --account net/treasury.toml --out "${key##*/}.late"; done
must desk carry-over --key $heir --account net/treasury.toml --for "$(address $desk)" ./*.late
must receive --key $heir
held $heir USD
[ "$HELD" = 100 ] && right "it has"
wrong "it has $HELD, and $(nr inbox --key $heir --json | wc -l) in its inbox"
