# An `Accept` could credit a fellow desk's direct note

**Found by.** A model that tested the clients, by reading.

**How it showed.** A desk with `AcceptAll` credited another desk's direct note. That note had debited nobody, so the treasury grew.

**Cause.** The rule against it was applied only under a policy.

**Fix.** It holds under `Accept` too. A program may still fund its own desk with a note from that desk's own key, as trials do.

**Test.** `TestNoAcceptCreditsAFellowDesksDirectNote`.

**Cost.** None.
