# A teller took an emptied mailbox for full for 30 s

**Found by** models testing full mailboxes. A wallet showed an old balance with no mark, and payments to a shop were refused for 28 s.

**Cause.** Only a timer ended that, since each try can cost the teller its pipeline.

**Fix.** The teller asks an operator twice a second whether its notes still wait there. The omitted advices stay lost: a stranger can keep a mailbox full for ever, so a teller with bounded room must drop advices or stop payments.

**Test.** `TestATellerAdvisesAgainOnceAMailboxHasRoom`.

**Cost.** Up to 16 small reads a second, while any mailbox is full. With hundreds of full ones the timer still comes first.
