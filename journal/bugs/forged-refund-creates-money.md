# A forged return made an heir both keep money and owe it

**Found by.** A model that attacked the fixes of the heirs' code on real processes.

**How it showed.** A wallet gave up its 100 with a return that asked for a refund to a closed desk which the heir listed. The treasury then totalled 200.

**Cause.** The refund bounced, and went back to that desk as a return, with a debt recorded for it. That bounced too, and a bounced return from a listed desk was credited.

**Fix.** The return of a payment through a desk is never kept, since the debt for it stands.

**Test.** `TestARefundToAClosedDeskIsNotBothKeptAndOwed`.

**Cost.** None.
