# One old unhandled note makes a takeover read the whole chain

**Found by** a model that tested desks. With one deposit left unhandled, an empty standby took 10.7 s at 260,000 transitions, and 3.0 s once that note was handled.

**Cause.** To rebuild the unhandled events, the standby read every transition after the oldest of them.

**Fix.** The operators' list of kept notes says which transitions matter. If the next is over two pages away, the standby leaps there, and takes the balances from the nearest checkpoint.
It does not leap before the first kept note, since operators may have let go of earlier ones, and the events must show that as a gap.

**Test.** `TestATakeoverLeapsOverWhatHasNoUnhandledNotes`.

**Cost.** The event after a leap is always marked `paid_elsewhere`, though the stretch may have held only junk.
