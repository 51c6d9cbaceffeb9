# Money of the first release drew on a newer debt, and that one's return was lost

**Found by** a model that tested the money rules. `e5b2282` pays a wallet 10 of a desk's 100. After the upgrade, and before `desk carry-over`, the desk pays it 80. The wallet returns or spends the 10, and turns the 80 down. The desk ended with 20.

**Cause.** The 10 came out of the only recorded debt, which left 70. A desk took any debt that falls short of a return as proof that the wallet had spent that money, and consumed the return. That holds only for a complete debt. A standby and an heir did the same.

**Fix.** Such a return waits if the first release paid its sender that asset (`client/uncarried.go`). The draft decides, so notes in one page cannot pass on the same debt. The folder's events say who was paid. If it lacks some, and the chain shows a payment among them, it may have been anyone. A hand-over marks those payees for the heir, with the mark of an unrecorded payout. A return still needs a debt to be credited, or a listed sender.

**Considered.** Holding the old return until the carry-over's id is saved. That misses a wallet that spends the 10, whose note does not say which money it is. And a wallet whose sum is 0 never gets that id. Letting every uncovered return wait would let any wallet fill an upgraded desk's mailbox.

**What is left.** Both are in `knownbugs/cases/money`.

- `short-carry-over-leaves-a-return-waiting.sh`. A tally cannot tell a wallet's own deposit from its spending, so crediting that return could make money.
- `hand-over-skips-the-carry-over.sh`. The return waits until the heir [carries that share over](carry-over-forgets-a-desk-that-left.md). It is still lost if the hand-over lacked the folder that paid, or either desk ran an earlier release.

**Tests.** `TestOlderMoneyThatDrawsOnANewerDebtLosesNoReturn` and `TestAnHeirLetsAReturnWaitForADebtThatWasNotCarriedOver` fail without it. `TestOnlyAPayeeOfTheFirstReleaseHasASpentReturnWait` guards its limit.

**Cost.** At its first return, a desk's process reads the first release's events and a page of its chain, and keeps those payees in memory. A hand-over has one more record for each. With altered software, such a payee can leave false returns waiting at the heir, as it could at the desk.
