# The repeat of a hand-over in doubt was called refused

**Found by.** A model that tested the clients on real processes.

**How it showed.** Three operators stopped while `hand-over` paid its balances. It exited with 4, and its repeat in the same outage with 3, though the desk was half handed over.

**Cause.** A command marks its doubt in the state folder, so that a repeat is never called refused. It did so only if it could see the outage in the error, and the library had already called this one in doubt.
`apply` had the same gap after a bequest.

**Fix.** Every command without an `--id` that ends in doubt leaves the mark.

**Test.** `TestTheRepeatOfACommandInDoubtIsNotCalledRefused`.

**Cost.** None.
