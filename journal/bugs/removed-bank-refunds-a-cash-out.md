# A removed bank's key refunded a cash-out that it had settled

**Found by** a model trying the suspected faults. The wallet spent the same 300 again.

**Cause.** A return was checked only against the sum that its sender had ever been paid.

**Fix.** The return of a payout by a removed bank, or by a sender that the desk lists no more, goes to suspense as `disputed`. Dropping it would lose an honest bank's return. Such an entry can be dismissed, and the close then counts it as paid out again.

**Test.** `TestARemovedBanksReturnWaitsForAPerson`, `TestTheReturnOfASenderThatIsListedNoMoreWaitsForAPerson`, and the economy's simulator.

**Cost.** A person settles an honest return. A member learns of a removal within 2 s. An heir does not get its leaver's list, so it still takes the returns of that desk's senders.
