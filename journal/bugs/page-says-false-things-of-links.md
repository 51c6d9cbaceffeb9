# The page kept an old link's amount, and said false things

**Found by** a model that used the page in Chromium.

| How it showed | Fix |
| --- | --- |
| A link that was opened during a review was dropped, since the form was locked. | It closes the review, and opens once the form is free. Confirm then rests for 2 s, so that nobody can swap the amount under a finger. |
| In an outage a link showed only an operator's words. | It says that nothing was paid. |
| A request that expired during its review blamed the device's clock. So did a teller's long outage. | The clock is named only if, by that clock, the order still has time. |
| `12,500` USD was read as thousands. | It is refused, for any asset with decimals. |
| The reasons why a direct note was not credited were wrong. | They are reworded. |
| The first screen had no word of a link. | It has. |
| With another treasury's network file it called a wallet empty. The model that fixed the libraries pointed this out. | It says that it cannot show the money. |
**Tests.** `TestThePageTellsTheTruthAboutLinks`, `TestThePageOfAnotherTreasuryCallsNoWalletEmpty`, and `ts/test/money.test.ts`.

**Cost.** `1,000` must be written `1000` or `1,000.00`.

**Still open.** Behind 1 GB of junk, Activity lists a payment only once the page has read that far. It now says that it is incomplete meanwhile.
