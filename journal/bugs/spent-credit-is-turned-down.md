# A credit that had been spent went back to its payer

**Found by** a model testing the fix for [money whose owner changes role](money-stays-when-its-owner-changes-role.md), which caused it. A wallet spent its wages, was paid again, and joined another treasury. The employer got the second payer's money.

**Cause.** Such a desk could turn down any credit from before its account was open, if the balance covered that.

**Fix.** It can do so only while nothing has left the account. Otherwise the account goes to suspense.

**Test.** `TestAnotherTreasurysDeskTurnsDownACreditThoughItsInquiryCameFirst`, and the economy's simulator.

**Cost.** None.
