# Two tests that the new rules outdated

| Test | What it pinned | What guards the promise now |
| --- | --- | --- |
| e2e's `TestAChangeOfLimitsAloneAsksForNoFreeze` | It read the flag `LimitsOnly` out of a slip's `Ref`, where it no longer shows. | The same test, by behaviour: a real teller gets a thaw and then each rival, and only `--freeze` may leave the wallet frozen. It fails if the command never sets the flag. |
| `promisecheck/upgrade`, from a release with tellers | Its wallets left the choice of treasury to their balances, and theirs is the second in the network file. | Upgraded wallets give `--from` for a payment that is not yet saved, as the changelog says. Repeats of saved ids give none, so those must keep their source. |
