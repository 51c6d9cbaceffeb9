# Tests replaced around marks and guards

| Test | What guards its promise now |
| --- | --- |
| `TestAnAdministratorMarksARecoveryOnlyWithAMajority`, in which one operator marked | `TestTwoOperatorsMarkNoRecovery` and `TestThreeOperatorsMarkARecoveryWhileTheOthersAreDown`. With no majority there are no three to agree. |

Every test that raised a mark through one node now does so through three, and expects the same afterwards.
