# Tests that the wallets' fixes replaced

- **`TestTheBrowserClientPaysFromBehindAStuffedMailbox`** had a payment with `seen` leave the junk unread. Such a payment cannot know whether another device has paid, which was the bug.
  It now has a plain payment and two balances keep the same limit on bytes, and then a payment with `seen` be saved behind the same junk.
- **`TestADeskThatPaysUnderIDsSendsNoMoneyUnderThem`** let a running writer go on after its key's first message. That writer would pay the message's id, which was the bug.
  It now asserts that the writer is fenced, and runs the same race with a new one.
- **`TestKnownAnAwaitCanGiveWhatAFetchStillMisses`** is `TestAFetchFindsWhatAnAwaitHasGiven`, with the same steps.
