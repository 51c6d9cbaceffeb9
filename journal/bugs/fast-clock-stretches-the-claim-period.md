# One moment of a fast clock put a recall off by as much

**Found by** a model that tested the clients, with the payer's or the teller's clock a year ahead.

**Cause.** The period begins by the latest of the clocks, so that a slow one shortens nothing. Only its end was stored.

**Fix.** If the clocks are over an hour apart, the teller stores each time. A recall leaves out those that are still to come, by both its own clock and the teller's.
It takes the latest of the rest. With the earliest, a wallet could date its `Ref` ahead and its order back, and recall at once.

**Test.** `TestAFastClockThatIsSetRightStretchesNoPeriod`.

**Limits.** A clock that is ahead by less than the period still delays the recall by that much: its time has come by then, and the other clock may have been the wrong one.
If all the clocks were ahead together, no record has the true time.
