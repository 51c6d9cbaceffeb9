#!/usr/bin/env bash
# Cause: Set.Total (internal/cli/auditor/evidence/total.go) counts each listed desk that has not joined as one to which money may be on its way,
# though such a key is now paid at a teller. If it is lost or was used, it can never join, and Client.CheckLeavers lets nobody remove it.
# So no total is ever final again.
# Trigger: a new desk's key is lost before `account join`, and it joins with another. CONTROL=1 loses it just after, so that --abandon can remove it.
. "$(dirname "$0")/../lib.sh"
. "$CASES/steps/treasury.sh"
expect "with nothing under way, verify --total confirms the true total, at least once the key is removed"
must dev up --dir net --desks 1 --tellers 1
DESK=net/desks/0.key
deposit $DESK 1000
must account card --role desk --name loans --key loans.key --out loans.card
change $DESK --add loans.card --threshold 1
ID=$(grep -om1 '[0-9a-f]\{64\}' out)
LOANS=$(address loans.key)
[ -z "${CONTROL:-}" ] || as loans.key join --expect $ID
rm loans.*
try account propose --account $TREASURY --key $DESK --remove $LOANS --out exit
REMOVAL=$RC
[ $RC != 0 ] || { as $DESK sign --change exit --out exit.0; as $DESK apply --abandon --change exit exit.0; }
must account card --role desk --name loans --key new.key --out new.card
change $DESK --add new.card
as new.key join --expect $ID
sleep 2
must save root --account $TREASURY --key net/auditor.key --out root
n=0
for key in $DESK new.key net/tellers/*.key; do must disclose --account $TREASURY --key $key --root root --out $((n++)).balance; done
try verify --total --account $TREASURY --root root --expect USD=1000 *.balance
[ $RC = 0 ] && right "it does"
grep -q 'not final' err || broken "$(head -n 1 err)"
wrong "its removal exits with $REMOVAL, and verify with $RC: $(head -n 1 err)"
