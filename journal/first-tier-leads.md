# What five testers left, after the fixes of outcomes and recoveries

Five models that wrote none of the code tested real processes, for 20 to 45 minutes each. Their finds are in [bugs](bugs), or in the [known issues](../docs/known-issues.md).

## What held

| Part | Record |
| --- | --- |
| The core, before the fixes | 286,000 saved payments under 426 faults, with datagrams and posts lost, repeated and late. No loss, double or fork. |
| Banks and recovered wallets, before | 2,193 deposits, 739 payments and 33 recoveries under kills. Of 2,004 writes in outages, none of the 76 refused took effect. |
| Upgrades, before | 36 by three operators, and four under load with 61,000 payments. |
| Recoveries, after | About 50 rounds of outages, restores and marks lost no saved note. |
| Trades, after | 45,000 payments, 4,938 fills and 1,247 repricings under 156 faults. No fill had a replaced price. |

## Leads that were traced

- With two operators left out of a recovery, [given-up notes came back](bugs/second-left-out-disk-passes-for-a-witness.md), and [an erased node stalled](bugs/erased-node-waits-for-a-twin.md).
- Loaded runs that lost loops did not close with the bank's figure. That is no bug. In ten more runs the gap was exactly the payouts and the bank's returns whose notes were lost. The eight that went on to write it off then closed.
- A take whose desk's shard was lost stays in doubt, and a close writes off exactly its leg and its change. But [its answers were wrong](bugs/rebooked-take-is-called-saved.md).

## Leads that nobody has traced

- With two operators down, a command that starts just before the other three listen again can take 10 s, and 3 of about 125 timed out. A new command is saved at once. The pool's pause after refused dials is the likely cause.
- With one operator late for an upgrade, `seat sign` failed in 5 of 6 first tries.
- Orders have outlasted their timeouts on full cores, once by 35 s, probably in `Writer.Close`.
- Two silent gateways at every operator can hide the healthy nodes from a command with the default timeout.
- With 5,000 credits waiting, `pay` took 161 ms against 80 in release 0.7, and a repricing 27 against 17. Each is one run.
- Seed 1000001733 of the simulator misses a deadline of placement.
- No tester has tried the sizes of transitions, the limits on memory, the new order of dials, or the fixes of the fourth tester's finds.
