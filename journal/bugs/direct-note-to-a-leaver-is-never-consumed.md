# A direct note to a leaving desk was never consumed

**Found by.** A model that read the project's own records, which admitted it. Another showed it on real processes.

**How it showed.** A deposit between a desk's hand-over and its removal was saved, and nobody ever read it.

**Cause.** A leaving desk consumed nothing, and operators cannot send a direct note back, since its sender is sealed inside.

**Fix.** A leaving desk consumes direct notes, and cannot leave while one waits. So that a stream of them cannot keep it, operators refuse them once its chain says that
it is leaving. They know that only in memory, so `apply` has the chain say it again before it looks a last time.

**Test.** `TestALeaverConsumesItsDirectNotes` and `TestALeavingDeskGetsNoDirectNotesButRepeatsOfThoseItConsumed`.

**Wrong guess.** I first asked only chains that were loaded. Those are unloaded after a second, so the refusal hardly ever applied.

**What is left.** A replica that had not heard of the leaving could still save a note: see [direct-note-in-the-moment-of-closing](direct-note-in-the-moment-of-closing.md).

**Cost.** One more transition in `apply`, and an entry in memory for each leaving desk.
