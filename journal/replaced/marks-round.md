# Tests replaced around marks and guards

| Test | What guards its promise now |
| --- | --- |
| `TestAnAdministratorMarksARecoveryOnlyWithAMajority`, in which one operator marked | `TestTwoOperatorsMarkNoRecovery` and `TestThreeOperatorsMarkARecoveryWhileTheOthersAreDown`. With no majority there are no three to agree. |

Every test that raised a mark through one node now does so through three, and expects the same afterwards.

The break "a guard lists no packs" was caught by `TestGuardsCountNoArchiveThatLacksAnyOnePack`. A guard's reading now finds a missing pack too, so that test stays, and the break names `TestGuardsCountNoArchiveWithAPackOfAnotherSize`.

Four breaks of the rule for given-up copies now also take out the rule for left-out ones, which finds the same disks. Their scenarios are unchanged.

Tests and scripts that found a node now choose `--no-durable-counter`, and those that give `--durable-counter` use another file system. The outside script for an unreconciled standby was run with three operators' `mark-recovery` in place of one's.
