# A recovered wallet forgot parts of its earlier keys

**Found by** a model that tested recovery words, which no outsider had tried. Each has one cause: a wallet has several keys, and the code looked at one.

| What showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| The stolen key joined a treasury of its own, and took the wallet's deposits. | A bank paid straight to any member of any treasury. | Only to members of the treasuries that it serves. | `TestADepositPassesAnOldKeyThatHasJoinedAnotherTreasury` |
| The page paid again, after a recovery that was in doubt. | It read the earlier keys' advices once, before the teller had booked all of them. | It reads them again whenever the new key hears anything. | `TestAnOpenWalletListsWhatItsTellerBookedAheadOfItsRecovery` |
| `Collect` and `inbox` missed credits. | They read only the newest key's mailbox, or the first's too. | They read each key's. | `TestBothLibrariesTellOfWhatWaitsForEachEarlierKey` |
| `statement --after` dropped three of six payments. | The new chain begins at 1 again. | Each recovery adds a billion to the rows' numbers. | `TestStatementsFromBeforeAndAfterAWalletsRecoveryJoinByTheirNumbers` |
| An id that had paid from the own balance paid again from the account. `send` took an id that the new key had paid. | An earlier record with other terms was passed over, since a thief may have written it. `send` read only the first key's. | A record that no teller knows of counts with any terms. `send` reads them all. | `TestARecoveredWalletGivesNoIDASecondUse` |
| `lock --json` printed an address that swallows payments. | It printed the key's mailbox. | It prints the wallet's address. | `TestLockPrintsTheAddressThatARecoveredWalletIsPaidAt` |

**Cost.** A recovered wallet's `Collect` makes one more call for each earlier key. A thief of the first key can use up an id that he can guess, which then pays nothing and gives an error.
A bank's deposit to a desk needs that desk's treasury in the bank's network file.

**Left.** A program can still pay a recovered key's mailbox. A teller cannot tell that from a new wallet.
