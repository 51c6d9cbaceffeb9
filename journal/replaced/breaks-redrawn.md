# Breaks whose seeds were redrawn

The economy's simulator began to lose sweeps, estates and notes, and to trade. That redrew its seeds, and a break must fail with the words of the first seed that fails.

| break | before | now |
| --- | --- | --- |
| An estate lacks the payouts | "return dropped" | "wrong rebooking", on seed 4 |
| A foreign desk's unclaimed credits go to suspense too | "wrong account" | "false verdict", on seed 6 |
| A late return counts twice | "forgery credited" | "money made or lost", on seed 5 |
| An account's arrears are never collected | "wrong rebooking" | None of the 300 seeds catches it. `TestAnAccountsNextCreditPaysItsArrears` does. |

So the simulator no longer credits an account that is in arrears within its default seeds.

**Checked by somebody who did not make them.** Each break was switched on alone, and failed with the words and on the seed above. No patch was changed.
The first three are as strict: the same test fails, on a breach of a money rule that the break explains.
The fourth is caught exactly ("has 80, want 30"), but it is narrower. No random run now joins an account's arrears with other faults, so a seed that does is still wanted.

Later fixes of returns and trades redrew two more, which nobody else has checked. "An old list undoes a newer one" now fails with "dealt what it must refuse", and "a teller takes a stranger's deal" with "forgery credited".
