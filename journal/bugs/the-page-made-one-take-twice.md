# The page made one take twice, or paid again behind a command

**Found by** the testers of the pages (P3) and of leads (K14). With the teller paused, two tabs or two browsers confirmed one take, and both traded. A purchase by `pay` that was in doubt was paid again from the page.

**Cause.** A tab looked for a trade in doubt only before its review. Takes had no guard, and the teller recorded only orders that had one.

**Fix.** Tabs take turns, and look again at the confirmation. A take has the guard of the statement that its review began with. The teller counts each payment or take with no guard as another device's.

**Cost.** That entry is in the account's record, which each order rewrites anyway: one to three bytes. A record of its own would have cost every order about 30 bytes and a read.
An offer has no guard, so two browsers can still each make the same one. Both are listed, and can be cancelled.

**Tests.** `TestTwoTabsDoNotMakeOneTakeTwice`, `TestTwoBrowsersDoNotMakeOneTakeTwice`, `TestAPaymentWithNoGuardStopsAGuardThatHasNotSeenIt`, and the break "a guard overlooks orders that have none".
