# The wallet page calls a held return sent, and offers no way to send it

**Found by** a model that tested the clients. A shop with a token of the issuer's default rate collected 30 payments that it did not credit. All 30 rows said "Sent back", and Collect was hidden.
Five of the payments were in neither balance until another note came.

**Cause.** One collection sends only so many returns, and holds the rest in the chain for the next. Nothing told the user, in the page or in `receive`, and the page showed Collect only while a note waited.

**Fix.** Both libraries say whether returns are held. The page shows those as "Going back", and offers Collect for them. `receive` says that it must be run again.

**Tests.** `TestTheWalletPageOffersToSendTheReturnsThatItHolds` and `TestReceiveSaysThatItHoldsReturns`.

**Considered.** Sending them unasked. A collection also consumes new notes, which the page does only when told to.

**Cost.** The page reads the chain's new changes after each transition.
