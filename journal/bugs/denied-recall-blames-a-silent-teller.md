# A recall that the payer's home denied ended in doubt

**Found by** a model that tested the clients, after a teller's clock had been slow.

**Cause.** With an undated `Ref`, only the payer's home knows the payer's time. Go's recall read no denial from there, and kept asking the payee's home, which said "unclaimed".

**Fix.** It also looks for a denial that has come since it began, as the TypeScript client does.

**Test.** `TestARecallThatOnlyThePayersHomeDeniesIsRefused`.

**Cost.** A read of the mailbox for each recall. Behind over 1 MiB of notes, or if another device clears the denial, the recall is still in doubt.
