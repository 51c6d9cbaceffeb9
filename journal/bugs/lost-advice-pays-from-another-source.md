# A wallet whose advice was lost paid again from its other source

**Found by** a model testing wallets. A recovery lost an id's record and its order's advice, and kept the teller's debit. The wallet read its balance, repeated the id, and paid from its own balance.

**Cause.** A wallet looked for the verdict only in its own history. That had been [half hidden](wallet-shows-a-lost-balance.md): a wallet that still saw the lost balance chose the same account again.

**Fix.** In the week after a recovery, an id with no record and no verdict in the history has the tellers of the wallet's other accounts state them.
An account whose history lacks more than one entry, or does not add up in the payment's asset, may have paid the id. The id goes there. If two may have, or a teller is silent, it is in doubt.
One entry may be missing, since no history has the inquiry that opened an account. Go also asks after an account of which it has no advice left. See [the design](../half-recovered-payments.md#an-id).

**Test.** `TestAnOrderIsNotPaidFromAnotherSourceIfItsRecordAndItsAdviceAreLost`, in both languages. The simulator loses no transitions, so it cannot check this.

**Cost.** In that week a new id of the user's own needs the tellers of the sources that it does not choose, and in Go reads the history once more.
While an account's history has a gap, such ids go to that account, which may refuse one that another source covers. Repeats close the gaps that orders left, but not those of lost credits, omitted advices, or sweeps from before the account was opened.
With gaps in two accounts they are in doubt until the week ends. Drawn ids are spared all this.
In Go a wallet with no open account makes one small call more for each id of its own, as others did already.

**Left.** A refusal whose advice is lost may be the one missing entry, and its repeat can then be paid from another source.
