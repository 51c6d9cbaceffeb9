# `reconcile` exited with 0, and money was then made

Found by the testers of release 0.7, on separate processes (K1, K3 and K5 of their report, and a find about edited rows).

**How it showed.** A recovery lost a desk's payout of 400, which the bank had consumed. `reconcile` exited with 0, the repeat paid again, and 1,000 became 1,400.
The same came of rows that said `partial`, since TypeScript had collected the payout, and of a row with no `number`.
A bank that received before it reconciled kept a payout that it had returned, and only a warning told it to get its payers' rows.

**Cause.** Each step took silence for evidence. Outsiders were asked only if some other payee was seen to be ahead. A missing field was a 0. Nobody was asked about a bank's returns.

**Fix.** A chain goes on with a party only once that party has listed.

| Who | Rule |
| --- | --- |
| Any payer | It asks each outsider whose chain has begun, whatever its folder has. |
| A member with no chain | It must reconcile if older money waits for it and a bank's chain has begun. |
| A lone key, in Go and TypeScript | It credits no treasury's payout from before the mark until that payer has listed. A bank also asks all that have paid it, and settles no payout whose return has survived. |
| A teller that gives up | It decides no order to that desk, teller or bank that may be earlier, which any under a payer's own id may. It paid those again by itself, and late rows then debited the wallet twice. |
| A listing | It has both rows of a `Ref` that was paid again after giving up. The repeat hid the lost one. TypeScript records the stamp. |
| A file of rows | A field that is missing, null or repeated is refused, and so are two rows that differ. |

**Options.**

| Option | Verdict |
| --- | --- |
| A folder that reaches the head stands for the banks | A standby may have paid after that folder's last write. The claim that would show this is lost with the payment. |
| Exit with 0, and hold only the payouts to an unheard bank | The desk's balance is then too high, and it can spend that. |
| A desk that gives up holds all payments to that party | A desk's `Ref` has no time, so it cannot tell new ids from old. Giving up is a person's act, and late rows debit the repeat. |
| A bank's hold ends when its chain has the mark | A bank with no balance gets the mark with its first new money, from no rows. So each payer has a record of its own. |
| Every new member of a recovered network gets the banks' rows | It would catch a chain that was lost with its mailbox. But a roster has no time, so this would stop each new member for ever. |

**A tester then found two faults of this fix.** A bank's listing took its own deposit for a note with no stamp, and said `partial`. And a running bank with no balance barred the `reconcile` that its payouts waited for.

**Cost.** After each mark every member needs each used bank's rows, and a bank needs those of all its payers: 136 listings for 60 desks, 8 tellers and one bank.
A lone key needs those of its payees. A TypeScript key's record of a payment grows by about 3 bytes.

**Tests.** `client/reconcile_parties_test.go`, `TestABankCreditsNoEarlierPayoutUntilItsPayerHasListed`, and `TestRowsThatLackAFieldAreRefused` in e2e.
