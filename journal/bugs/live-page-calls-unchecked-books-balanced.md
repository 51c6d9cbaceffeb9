# The live page said that the books balance when they did not

**Problem.** The page was green for any close without a fault that its link could read.
A founder's link went by the founding file, so it missed a later auditor's red close. A close with no `--expect` turned a red page green at the same totals.
Abandoned desks and accepted openings were left out of the notice. A close that was stuck did not show, and a new desk was told that there had been no close.

**Rule.** Green means that this is the latest close, and that it left nothing unchecked. Anything less is amber, with the reasons.

- The notice carries the caveats. One of an earlier release has none, which is itself a caveat.
- A link names the auditors that it covers, and the node gives the present ones. So an old link, or one that was made in an outage, knows what it lacks.
- A close that has not ended goes beside the last one that has, and never in its place. Otherwise starting a close would hide a red one.

**Rejected.** Having links cover former auditors too. A removed auditor's key could then still write to every member's page.
The page says instead that the members have changed since its close. That is also amber after a change that was harmless, until the next close.

**Tests.** `TestLivePageShowsNoOlderCloseAsTheLatest` and `TestLivePageShowsWhatACloseLeftUnchecked`.

**Cost.** A run of `close` that does not end now writes one notice for each member too. `live` reads the latest members each time.
