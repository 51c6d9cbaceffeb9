# Tests replaced for begun chains and the question about payees

| was | what guards its promise now |
| --- | --- |
| `TestKnownAWalletThatWasUsedOnlyBeforeTellersLosesAPaymentToARecall` | `TestAWalletThatWasUsedOnlyBeforeTellersKeepsWhatItIsPaid`, the same steps with the recall refused |
| `knownbugs/cases/money/wallet-used-on-full-disks-loses-its-money-to-a-recall.sh` | For `receive`, `TestAWalletThatReceivesOnFullDisksKeepsItsMoney`. Its `inbox` [cannot be cured](../bugs/use-on-full-disks-claims-nothing.md), and `TestAUseThatLeavesNoSignSaysSo` and `TestAUseOfAnUnpaidWalletWarnsIfItLeavesNoSign` hold the program to saying so. |
| `TestKnownAFloodedTellerDropsALoneKeysPayment` | `TestALoneKeyPaysNoTellerThatItsNetworkFileLacks`. The teller's bound stays, as `TestAFloodedTellerHoldsNoMoreForLoneKeys`. |

`TestAWalletPaysInTwoCallsAndCollectsInThree` is unchanged, but its key pays itself. `TestPayingAnotherKeyTakesALoneKeyOneMoreCall` counts the question.
