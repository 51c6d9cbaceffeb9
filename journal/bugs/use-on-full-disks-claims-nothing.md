# A wallet's use on full disks claims nothing

**Found by** a model that checked its record of requests. `receive` and `inbox` showed 500 and said nothing, and a later recall took the money.

**Cause.** The sign of use begins a side chain, which exhausted disks refuse. The library drops that error, and tries again at the next use.

**Changed.** Such a use no longer passes for one that claimed. At first only `receive` and `inbox` warned, and only if they showed a credit. Now the client remembers the failure (`MissedClaim`),
and any command that succeeds warns of it. A balance is marked `unclaimed` in Go, TypeScript and JSON, and the page says so.

**Tests.** `TestAUseThatLeavesNoSignSaysSo`, `TestAUseOfAnUnpaidWalletWarnsIfItLeavesNoSign`. It costs no call.

**Why there is no full fix.** A network that stores nothing is the same after an `inbox` as before, so no later recall can depend on it. Signs could take the room that is kept for consuming,
but keys are free, so they could use it all up, and then no disk would ever empty. `receive` does leave a trace in the wallet's own chain. Showing that to a teller would tell anyone which addresses are in use.

**An attempt for `receive`, which failed.** Full disks still take the transition that consumes, and its outputs wait for room. So a build had the transition that consumes a wallet's first credit
send its home an `Inquiry`, which tells nobody else anything. With that, the case's `receive` kept its money, and its `inbox` lost it as before.
But a recall that was asked for while the disks were still full took the money in five runs of five: the inquiry waits for room too, and nothing makes it arrive first.
A teller cannot wait for an output of which it knows nothing. It was not landed: it narrows half of the loss, and adds an output to transitions that must get through on full disks.

**Fix for `receive`.** A wallet whose chain has begun counts as used, and any operator says whether it has. The fear of telling strangers was unfounded, since a cent and `fate` tell them already.
The same rule covers a wallet that was used only before tellers. A client whose sign is turned down asks the same question, so that it does not warn of a recall that cannot come.
`TestAWalletThatReceivesOnFullDisksKeepsItsMoney` and `TestAWalletThatWasUsedOnlyBeforeTellersKeepsWhatItIsPaid` show both. A first use that only reads still leaves nothing, and says `unclaimed`.
