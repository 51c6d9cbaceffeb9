# A command hid a credit from a Go wallet, and a closed writer gave one twice

**Found by** a model that tried other testers' leads (`pay-hides-a-credit-from-a-go-wallet`, `closed-go-wallet-collects-a-credit-twice`).

**Cause.** An advice was marked as given apart from being given. `pay`, `take` and a request's payment called `Collect` to keep the mailbox short, and dropped its news.
A `Collect` after `Close` returned its news, though the folder could no longer store the mark.

**Fix.** The commands call `Tidy`, which marks no news. Marking is one of the calls that `Close` waits for, and fails with `ErrClosed` after it.

**Tests.** `TestNeitherTidyingNorAClosedWriterTakesAnAdviceFromCollect`, `TestPayLeavesACreditForTheNextCollect`.

**Cost.** `pay` no longer consumes a wallet's credits. They wait for `receive`.
