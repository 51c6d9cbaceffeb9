# A refund that came back still counted

**Found by** a model trying the suspected faults. The customer's account had no room, and a second refund was refused.

**Cause.** Nothing led from a return to its sale.

**Fix.** A refund records its sale under its `Ref`, and its return adds a lower total. Refunds that 31ef0d4c made have no such record, and need a plain payment.

**Test.** `TestARefundThatComesBackCanBeMadeAgain`. The simulator compares each sale at its end.

**Cost.** A lasting record for each refund. A desk that started from an archive searches that once for each return.
