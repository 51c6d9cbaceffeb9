# A fenced writer blamed a restored network

**Found by.** A model, as a lead. The test below reproduced it.

**How it showed.** A Go writer's claim was granted, and it began to catch up. Another writer took over and paid, and `Prepare` on the first read that payment.
`Claim` then said that the network had lost a transition, and to use a new folder. It should have returned `ErrFenced`.

**Cause.** [An earlier fix](astray-folder-adopts-a-longer-chain.md) stops a writer whose register is past the head that its claim showed. The register may have got there after the claim.

**Fix.** Such a writer writes nothing, and claims once more, which never outranks a newer writer. It is then fenced, or else the chain has indeed lost what it read.

**Test.** `TestAWriterThatPreparesWhileItsClaimIsOvertakenIsFenced` in client.

**Cost.** One more claim, for a writer that is about to stop.
