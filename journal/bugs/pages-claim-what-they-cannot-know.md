# The two pages claimed what they could not know

**Found by** models that used the pages in Chromium.

| It did this | Cause | Rule |
| --- | --- | --- |
| Paid a payment three days after its page was closed | The chain shows that nothing has replaced a payment, and that was taken for consent. A "Finish it" also lasted for ever. | Consent lasts a minute, and is checked just before each try leaves, so a phone that wakes asks too. |
| Paid 1.5 for `1.500` | Only a comma or an apostrophe counted as unclear. | Any lone sign before three digits is refused, if the asset has that many decimals. A last zero, as in `1.2550`, says that it is the decimal mark. |
| Called a returned payment "Paid" | It read only the balances of other devices' transitions. | It reads the chain's record of returns too, and otherwise says only "Sent". |
| Reported an outage at a node that was cut off | Silence was counted as not voting. | If the silent could be a majority, it says whose view this is, and links to their pages. |
| Hid the warning of old disks, and what operators wait for | Only the admin port had them. | There is one view, and each operator's report carries its wait. |
| Showed a revoked token's figures to the next token | The last good figures were kept for outages, whoever had read them. | They go when the access changes or is refused. |

**Weighed, not built.** The browser's locale cannot decide `1.500`: people paste amounts, and use browsers in other languages. An abandoned payment
cannot simply expire, since an operator may hold its transition. So the page asks, unless the chain shows that it was paid.

**Tests.** `e2e/wallet_abandoned_test.go`, `e2e/live_notices_test.go` and `ts/test/money.test.ts`.

**Cost.** An outage of over a minute ends in a question. `1.250` of an asset with three decimals must be typed as `1.25`.
