#!/usr/bin/env bash
# Under the first release ($NOTERELAY_OLD, e5b2282), Alice has 100 USD and pays Bob 40. After the upgrade Bob sends that back, and Alice's state
# folder is lost. Her balance must be 100 again. With CONTROL=1 she keeps the folder.
. "$(dirname "$0")/upgrade.sh"
expect "Alice has 100 USD again"
[ -n "$OLD" ] || broken "\$NOTERELAY_OLD names no program"
old dev up --dir net --desks 1
desk=net/desks/0.key
for key in bank alice bob; do old_key $key.key; done
old send --key bank.key --to "$(address $desk)" --amount 100 --asset USD
old receive --key $desk --credit-from anyone
old pay --key $desk --to "$(address alice.key)" --amount 100 --asset USD --id wages
sleep 0.5
old receive --key alice.key --state paid --credit-from anyone
old pay --key alice.key --state paid --to "$(address bob.key)" --amount 40 --asset USD --id gift

upgrade $desk
must receive --key bob.key --credit-from none
sleep 1
state=fresh
[ -n "${CONTROL:-}" ] && state=paid
must receive --key alice.key --state $state
must balance --key alice.key --state $state --json
grep -q '"USD":"100"' out && right "she has"
wrong "$(head -c 300 out)"
