# A taker paid 999 for one unit that cost 500

**Found by** a model that tested the wallet page (P2). The teller rounded what a take got down, and gave the maker the whole amount.

**Fix.** A take's amount is the most that it pays. The teller charges the least that buys as much, at the price of the fill. A wallet is debited only that, and its limits count only that.
A desk's take comes with its money, so the rest goes back as a release with the reason `Change`. A verdict records what was paid, for repeats.

| Option | Why not |
| --- | --- |
| The client rounds by the link's price | The price may have moved. A repeat of an earlier release's take would also have other terms. |
| The change inside the taker's leg | No other return has two assets, and flows, heirs and rebooking all go by one. |
| Refusing a desk's take that has change | Any move of the price would refuse most takes. |

After a recovery, a fill and its change may survive apart. So each is counted under its own name, and the take's note is judged on what is left.

**Tests.** `TestATakerPaysOnlyWhatItsWholeUnitsCost`, `TestTheWalletPageKeepsTheChangeOfATake`, and two deliberate breaks. The simulator's oracle and the benchmark's checker now demand the exact cost, where they demanded the whole amount.

**Cost.** The teller reads the offer and its list twice for a take. A desk's take with change makes one more note.

A later tester found that the page gave the whole amount as paid, for a take that had been in doubt. It now takes that from the statement too, which `ts/test/trade_rows.test.ts` checks.
