# A Go writer, a running desk and an old standby called a lost payment `saved`

**Found by.** Models that tested recoveries on real processes. Two earlier fixes left it open: [one for the commands](fate-calls-a-lost-payment-waiting.md), and [one for claims](astray-folder-adopts-a-longer-chain.md).

**How it showed.** Operators resumed from old disks, and lost a payment. Its repeat and its lookup said `saved`, even after a claim had stopped the writer. A lost refusal stayed `refused`
after another folder had paid the id. A standby that an earlier release had prepared did so too, and also took the chain over.

**Cause.** The writer answered from its folder with no call. An earlier release stored no hash of what a standby had read, so there was nothing to compare.

**Fix.** A stored outcome is given again only after the chain was asked for the folder's furthest transition. If the chain lacks it, the id is in doubt, with `ErrAstray`. Nothing is paid again from
that folder. If the read fails, the last one's verdict stands. One read at a time serves all waiting repeats. The commands' own check is gone. (`client/repeat.go`)

An earlier release's standby gets its hash from the chain, if that still lists the last payment and the last refusal that the standby read. This comes before
the folder takes in any of the chain's ids, which would hide the lost ones. (`client/astray.go`)

**A wrong guess.** The first version also checked a refusal under `PrivateIDs`, which no transition holds. An existing test caught that.

**A bug that it caused.** The reads at first followed each other with no pause, so a loop of lookups used up the token's rate, and new payments waited. A model that tested this fix found that.
They are now paced to an eighth of the rate, and at least one a second. By default, one caller then makes 125 repeats a second. The test is `TestALoopOfLookupsLeavesMostOfTheTokensRate`.

**Rejected, without building them.**

- To be in doubt whenever the read fails, as TypeScript is. A desk promises a repeat the same answer, and every outage or overload would break that.
- To stop the writer. A page that says that the chain is shorter carries no proof, so one operator could stop a desk. The next claim stops it with one.
- To look for each payment in its own transition. Repeats could not share a read, and the first release's transitions list no ids.

**What was left,** until [only the operators said "saved"](../only-operators-say-saved.md).

- While no read gets through, a writer that has not yet seen the loss says `saved`: `outage-calls-a-lost-payment-saved.sh`.
- If an earlier release read on after the loss, the folder's end is the chain's, and the lost payment is before it: `old-standby-calls-a-lost-payment-saved.sh`.

An earlier release's standby also passes if the lost transitions paid and refused no id, and [its records are then mended](old-standby-keeps-a-lost-debt.md). The runbook still says to replace every folder.

**Tests.** `TestALostOutcomeIsNotGivenAgain` and `TestAnEarlierReleasesStandbyFindsOutThatItReadALostPayment` in client, and `TestARunningDeskDoesNotCallALostPaymentSaved` in e2e.
`TestARepeatInAnOutageGetsTheFoldersAnswerBeforeCloseReturns` guards what must not change.

**Cost.** In an outage each repeat stays open for the timeout, so past about 8,000 at once a desk answers 503. A repeat or a lookup of an id that has ended waits for one or two reads, and in an outage for the timeout. A caller with a shorter deadline is then in doubt. `pay` has just waited out
that timeout for the desk's announcement, so it sets `TrustState`. A first payment makes no further call, except that an earlier release's folder takes up to five more reads with its
one comparison. Until then, opening such a standby's folder scans its inherited ids.
