#!/usr/bin/env bash
# Under the first release ($NOTERELAY_OLD, e5b2282), a bank deposits 100 USD, the desk pays them to Alice, Alice pays Bob, and Bob pays the desk.
# After the upgrade and `desk carry-over`, the treasury's total must be 100. With CONTROL=1 Alice pays the desk herself.
. "$(dirname "$0")/upgrade.sh"
expect "the total is the 100 USD that were deposited"
[ -n "$OLD" ] || broken "\$NOTERELAY_OLD names no program"
old dev up --dir net --desks 1
desk=net/desks/0.key
for key in bank alice bob; do old_key $key.key; done
old send --key bank.key --to "$(address $desk)" --amount 100 --asset USD
old receive --key $desk --credit-from anyone
pass() { old pay --key "$1" --to "$(address "$2")" --amount 100 --asset USD --id pass; sleep 0.5; old receive --key "$2" --credit-from anyone; }
pass $desk alice.key
if [ -n "${CONTROL:-}" ]; then pass alice.key $desk; else pass alice.key bob.key; pass bob.key $desk; fi

upgrade $desk
carry_over net/treasury.toml $desk
sleep 1
must save root --account net/treasury.toml --key net/auditor.key --out now.root
must disclose --account net/treasury.toml --key $desk --root now.root --out desk.balance
must verify --json --total --account net/treasury.toml --root now.root desk.balance
sums=$(grep -o '"USD":{[^}]*}' out | tail -n 1)
[ -n "$sums" ] || broken "there is no total: $(tail -c 300 out)"
[[ $sums = *'"total":"100"'* ]] && right "it is"
wrong "$sums"
