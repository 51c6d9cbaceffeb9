# `token serve` misses its revocation behind a silent seed

**Found by** a model that tested the operator's tools. With two operators down and a third's first seed silent, a revoked issuer went on handing out tokens that no node took.

**Cause.** An operator's seeds were tried in turn under one deadline, which the first used up. `network update` shared the code.

**Fix.** All seeds are asked at once, and the first answer counts.

**Test.** `TestAGreetingGetsPastASilentSeed`.

**Cost.** One connection to each seed, every two seconds.
