# Money that one wallet paid another under the first release stays owed to the first

No rule at the desks can find the right debts. But they can see the doubt, so a carry-over now refuses until a person has ended it.

**Found by.** A model that tested the upgrade from the first release.

**How it shows.** A desk pays Alice 100, Alice pays Bob, and Bob pays the desk. The carry-over records a debt of 100 to Alice, so the treasury's total is 200.

**Cause.** Under the first release a wallet paid another directly. No desk saw that, operators deleted the note once it was consumed, and the wallets' chains hold no recipients.

**Why no rule can fix it.** Take a desk that paid Alice 100 and Carol 100, and credited 100 from Bob. Bob's money may have been Alice's, Carol's, a bank's or forged, since the first release
could be told to credit all of those. The desk's folder and chain are the same in all four histories. The right debts differ in each, so any rule strands an honest wallet's money in one of them.

**What was considered.**

- Deducting Bob's 100 from the other debts, so that the total comes out. That takes it from Carol as readily as from Alice, and from both if Bob is a bank.
- Having a wallet give up a debt that is more than its balance, since its word against itself is safe. But if Bob still holds the money, that makes the total too low and deletes the only
  trace of his claim. It would also drop a payment of Alice's that is still on its way back, whose return settles that debt.
- Passing the debt on to Bob at Alice's word. Bob has credited the money already, and the desk has credited Bob's, so each would count it twice.

**Fix.** In all four histories Bob has put in more than he was paid, and the tallies show that. So `desk carry-over` records nothing while a key that is no bank has such a surplus,
in an asset that another key would be owed. It names the key and the amount. A person moves the amount under `paid`, names the bank, or lists it as `deposited`.
Money that came in before its sender was paid counts as surplus too, since a later payment to Bob would otherwise hide it.

**Tests.** `TestNothingIsCarriedOverWhileAKeysSurplusIsUnexplained`, and `TestACarryOverWaitsUntilEachSurplusIsExplained` on the first release's stored data.

**Cost.** A treasury that credited strangers under the first release has one more question to answer for each. If Bob still holds Alice's money, nothing shows that, and the total is right.
