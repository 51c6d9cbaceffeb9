# A Go wallet credited a replaced key that it had listed before its first note

**Found by.** A model that tested two fixes together on real processes.

**How it showed.** A new wallet listed a desk, whose key was then replaced. A Go program credited the old key's direct note.

**Cause.** The writer asked which listed senders were replaced before it had read that list.

**Fix.** It reads the list first.

**Test.** `TestAnEarlyListCreditsNoReplacedKey`.

**Cost.** None.
