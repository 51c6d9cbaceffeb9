# Money stayed at a teller for good when its owner became a desk or a bank

**Found by** models testing the clients and the suspected faults. A former bank, another treasury's desk, and a new desk that had replaced its key each had an open account that nobody could move.

**Cause.** Only an order moves an open account's money, and none of the three could give one.

**Fix.** A former bank's account goes to suspense as the roster changes. Another treasury's desk tells the teller when an advice shows it money there, and that goes to suspense too. Refusing its join cannot work, since its network file need not list that treasury. A recovered desk asks for its account by its chain, and so does one whose network file lists no tellers. Taking its first key's order to pay itself was tried, but no replaced key may move money.

**Test.** `TestAFormerBanksAccountGoesToSuspense`, `TestTheAccountOfAnotherTreasurysDeskGoesToSuspense`, `TestADeskThatCanGiveNoOrderGetsWhatItWasPaidAsAWallet`, and the economy's simulator.

**Cost.** A foreign desk that consumed its advices under 31ef0d4c needs one more: any payment to its address brings that.
