# Breaks whose seeds were redrawn

The economy's simulator began to lose sweeps, estates and notes, and to trade. That redrew its seeds, and a break must fail with the words of the first seed that fails.

| break | before | now |
| --- | --- | --- |
| An estate lacks the payouts | "return dropped" | "wrong rebooking", on seed 4 |
| A foreign desk's unclaimed credits go to suspense too | "wrong account" | "false verdict", on seed 6 |
| A late return counts twice | "forgery credited" | "money made or lost", on seed 5 |
| An account's arrears are never collected | "wrong rebooking" | None of the 300 seeds catches it. `TestAnAccountsNextCreditPaysItsArrears` does. |

So the simulator no longer credits an account that is in arrears within its default seeds. Nobody else has checked these four.
