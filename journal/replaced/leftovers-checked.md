# A second reading of changes that nobody had checked

The reader wrote none of them. "Without it" means that the change was taken out, and its test run.

| Change | Verdict |
| --- | --- |
| [`TestAWalletBuysFromADeskThatIsOffline`](gate.md) | As strict. It waits for one exact fate, as before, and checks the same holdings. |
| [`TestThroughAGateway`](gate.md) | As strict. No assertion changed, and it never tested the 100 ms. Only it sets `SilentAfter`, so `TestAGatewayGivesNoSignOfLifeWhileItsNodeIsSilentAndDeclinesWhenItIsDown` runs with the real value. |
| 7004aa71, no dropping after an alarm | Right. It only drops less, and the alarm lasts until a check begins. Its break is caught. A glance that merely fails also stops the dropping, so a low disk waits for the next check. |
| 6a0b4fa1, an open collection of the first release | Right. It is dropped after a claim, once the committed ones are learnt, which is what `dropRejected` relies on too. Without it the wallet has 795 where 400 is due. The helper that was split signs and sends as before. |
| 22b81dc6, at most a minority is remembered as lost | Right. It changes only what a later visit starts from, and no outcome. Without it its test fails. |
| ca40afe0, the same with one operator | Right, but it came with no test. `TestAWalletThatIsLimitedToOneOperatorIsServed` is new, and panics without it. |
| `economy/accounts.go` since 4a9cd4a1 | **Weaker in two places, both mended.** A teller could ignore any forged note as unreadable, where only a forged mandate needs that. And any wallet's `Stated` advice with a wrong entry was passed over, where only a recovered wallet's needs that. The economy's tests pass with both narrowed. The other changes are the old checks for a wallet with no new key. |
| `ts/test/operators.ts` since 4a9cd4a1 | It asserts nothing, and still plays silence, a hang-up, a dismissal and a slow line. A count of visits replaces that of sockets. |
| `ts/test/outcomes.test.ts` since 4a9cd4a1 | As strict, by reading. No case is gone. "Behind the hello" no longer counts frames, but a cut-off wallet can be in doubt only if its note went along. "One socket" became "one operator", with the same limit of 9 attempts. The wrong operator is now caught by its card, before anything is sent. The later check of the welcome's name has no test, and no longer keeps a note from going. |
