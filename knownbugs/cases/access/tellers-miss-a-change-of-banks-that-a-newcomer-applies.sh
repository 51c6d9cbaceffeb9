#!/usr/bin/env bash
# Cause: Incoming.announces (client/banks.go) judges the note's sender by the roster that the teller already has, which lacks a member who has just come in.
# Trigger: an auditor is added and at once applies the removal of a bank, and a wallet then pays the bank. CONTROL=1: the old auditor applies it.
. "$(dirname "$0")/../lib.sh"; . "$CASES/steps/members.sh"
expect "a removed bank gets nothing"
network 2; deposit 0 1000
must pay --key net/desks/0.key --to "$(new_key wallet.key)" --amount 900 --asset USD; sleep 1
for n in 1 2 3 4 5 6 7 8; do
  must account card --role bank --name b$n --key b$n.key --out b$n.card; bank=$(address b$n.key)
  must account card --role auditor --name a$n --key a$n.key --out a$n.card
  change net/desks/1.key --add b$n.card
  must pay --key wallet.key --to $bank --amount 7 --asset USD --id in-$n
  by=a$n.key; control && by=net/auditor.key
  change net/desks/1.key --add a$n.card
  change $by --remove $bank
  try pay --key wallet.key --to $bank --amount 100 --asset USD --id out-$n
  case $RC in 0) fault "removed bank $n was paid" ;; 3) ;; *) broken "pay exited with $RC" ;; esac
done
verdict "it was so"
