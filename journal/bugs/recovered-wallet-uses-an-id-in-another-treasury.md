# A recovered wallet used an earlier key's id again in another treasury

**Found by** a model that tested the rules of outcomes on real processes. With `--from`, the new key paid a paid id again with another memo, and offered under an id that a cancel had closed.

**Cause.** An earlier key's record with other terms was passed over, since a thief may have written it, and the teller knows whether the id is used. But only that record's teller does.

**Fix.** Such a record is passed over only if it names the same treasury and `Ref` as the new use. A record with the same terms outranks all others, whichever key wrote it. (`BindingOf`, `recordOf`)

**Cost.** A thief can use up an id that he can guess. He could already, by a message.

**Test.** `TestARecoveredWalletUsesNoIDAgainInAnotherTreasury`, for the commands and TypeScript.
