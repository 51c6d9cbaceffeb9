# `status` calls an operator down because one of its seeds is switched off

**Found by** a model that tested the operator's tools. An operator retired one of two seeds and switched that machine off. `status` then said "no answer" of it in 6 of 8 runs.
With all five so, it said that there was no majority in 3 of 8, while every write worked.

**Cause.** A connection tries the seeds in turn, for about 2 s each, and `status` waits 2 s in all. [The same mistake in greetings](silent-seed-hides-a-revocation.md) was fixed without a look at this one.

**Fix.** `Client.Status` asks all the seeds at once, by the same code as a greeting. If none serves it, a node's refusal is reported before a silence.
Other calls still dial in turn. They go to another operator meanwhile, and in an overload more dials would only add to it. TypeScript has no such call.

**Tests.** `TestASilentSeedDoesNotHideItsOperator` and `TestASilentSeedDoesNotHideItsOperatorsRefusal`. The finder's case failed in 0 of 8 runs afterwards.

**Cost.** One connection to each seed for each `status`.
