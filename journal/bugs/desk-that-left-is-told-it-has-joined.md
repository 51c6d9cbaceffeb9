# `account join` told a desk that had left that it had joined

**Found by.** A model that tested the money rules on real processes.

**How it showed.** It exited with 0, and counted the desk as a member.

**Cause.** It asked only whether the chain was bound to the account, which it is for ever.

**Fix.** It first asks whether the chain is closed, and then exits with 3.

**Test.** `TestBothClientsFollowADeskThatLeaves`.

**Cost.** One more question for each `join`.
