# Programs that polled a desk held up its payments

**Found by** a model testing the desk. It came with [the mark on a list of events](cut-off-desk-gives-old-events-as-whole.md), and 31ef0d4c does not have it.

**How it showed.** With a token of 50 a second and 16 programs polling `/v1/events?follow=false`, payments took over 1 s.

**Cause.** Each `CheckCurrent` read the head for itself, out of the rate that payments need. Balances, suspense, sales, requests, refunds and a number past the head use the same check.

**Fix.** A writer that has claimed its chain shares each read among all who asked before it began, at the pace that repeats have: an eighth of the token's rate.
Each asker still compares the head with the folder itself. The desk's 3 s count from the start of the read, so waiting for a turn marks nothing as old.
The same load now has its slowest payment at 0.24 s, with none of 2,218 lists marked.

**Not chosen.** The queue of repeats runs one read at a time. With answers of 2 s, an asker would wait for two, and be marked old. So only the rule for the pace is common.

**Tests.** `TestPollersOfAWritersCurrencyLeaveMostOfTheTokensRate`, and `TestASlowReadOfTheHeadTakesNoTimeFromOtherAskers` for the limit.

**Cost.** A check waits for its turn: up to 8 ms with the default token, 160 ms at a rate of 50, and 1 s at most. That also bounds a loop that makes requests or refunds one at a time.
