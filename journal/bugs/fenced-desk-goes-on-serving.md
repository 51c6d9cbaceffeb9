# A replaced desk went on serving

**Found by** a model that tested the desks.

**How it showed.** After an outage and a takeover, the first desk stayed healthy, gave an old balance, and answered 404 for a saved id.

**Cause.** It took any head up to the highest number that it had signed for its own, though it had dropped that transition.

**Fix.** It compares hashes.

**Test.** `TestARivalsTransitionIsToldFromOneThatWasDropped`.

**Cost.** None.
