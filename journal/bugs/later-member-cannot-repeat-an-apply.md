# A member that joined later could not repeat an `apply`

**Found by.** A model that tested desks and wallets on real processes.

**How it showed.** One change removed a desk, and the next added one. The new desk's repeat of the first exited with 2.

**Cause.** The client checked the key against the members as of that change. It also showed the operators that version when it closed the leaver's chain.

**Fix.** Once the account has reached the change's version, a key that the latest version admits may repeat it, and shows that version.

**Test.** `TestALaterMemberCanRepeatAChange`.

**Cost.** Two more reads for such a member. A stranger's `apply` is turned down only after one read.
