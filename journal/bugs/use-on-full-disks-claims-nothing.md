# A wallet's use on full disks claims nothing (open)

**Found by** a model that checked its record of requests. `receive` and `inbox` showed 500 and said nothing, and a later recall took the money.

**Cause.** The sign of use begins a side chain, which exhausted disks refuse. The library drops that error, and tries again at the next use.

**Changed.** Such a use no longer passes for one that claimed. At first only `receive` and `inbox` warned, and only if they showed a credit. Now the client remembers the failure (`MissedClaim`),
and any command that succeeds warns of it. A balance is marked `unclaimed` in Go, TypeScript and JSON, and the page says so. The recall itself is still granted.

**Tests.** `TestAUseThatLeavesNoSignSaysSo`, `TestAUseOfAnUnpaidWalletWarnsIfItLeavesNoSign`. It costs no call.

**Why there is no full fix.** A network that stores nothing is the same after an `inbox` as before, so no later recall can depend on it. Signs could take the room that is kept for consuming,
but keys are free, so they could use it all up, and then no disk would ever empty. `receive` does leave a trace in the wallet's own chain. Showing that to a teller would tell anyone which addresses are in use.
