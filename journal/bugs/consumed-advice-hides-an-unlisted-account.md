# Another treasury's network file showed no money after `receive`

**Found by** a model testing the fix for that file. The mark `unlisted` went once the device had consumed the advices.

**Cause.** An advice that is not trusted leaves no view, and only views and waiting notes counted as signs.

**Fix.** A wallet that has never had money which its file shows also looks at the movements of its last 1,024 transitions.

**Test.** `TestAnotherTreasurysNetworkFileCallsNoWalletEmptyOnceItHasReceived`.

**Cost.** Such a wallet reads those for each balance. A stranger's advice can mark it until it is first paid.
