# One moment of a fast clock put a recall off by as much

**Found by** a model that tested the clients, with the payer's or the teller's clock a year ahead.

**Cause.** The period begins by the latest of the clocks, so that a slow one shortens nothing. Only its end was stored.

**Fix.** If the clocks are over an hour apart, the teller stores each time. A recall leaves out those that are still over a period ahead, by both its own clock and the teller's.
It takes the latest of the rest. With the earliest, a wallet could date its `Ref` ahead and its order back, and recall at once.
The first version left out any that was an hour ahead. A model that tested it recalled at once, with the teller two hours fast and the payer eight days slow.

**Test.** `TestAFastClockThatIsSetRightStretchesNoPeriod`, `TestASlowPayerGainsNothingFromAFastTeller`.

**Limits.** A clock that is ahead by less than two periods still delays the recall by that much, since the other clock may have been the wrong one.
Two clocks that are each over a period wrong can allow it early.
If all the clocks were ahead together, no record has the true time.
