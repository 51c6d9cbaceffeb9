# Other notes pushed out an unhandled order

**Found by** a model that tested the desks, and by reading the project's own records.

**How it showed.** A standby lacked orders that the desk's software had not handled. 130 MiB of a stranger's messages did that, and so did
unreadable junk that arrived in the same rounds as the orders, though those filled a ninth of the room.

**Cause.** Past its limit the desk told operators to let go of the oldest notes. Operators keep whole runs, so junk in an order's run counted toward that limit.

**Fix.** Nothing unhandled is let go. At the limit the desk stops consuming, notes wait in the mailbox, and the log, the API and an alert say so.
Junk in an order's run counts only toward a second bound of 512 MiB, half of what operators hold at most. The change records its size, for a standby.
`--no-bookmark` keeps the newest notes for software that never moves the bookmark.

A model that read this fix saw that a gap in a takeover also let go of all earlier notes. It does so only if none is kept.

**Tests.** `TestAGapLetsGoOfNoEarlierNote`, `TestNotesWaitInTheMailboxWhileUnhandledOnesFillTheRoom`, `TestJunkThatIsKeptWithAnOrderTakesNoneOfItsRoom` and `TestADeskSaysThatItAwaitsTheBookmark`.

**Cost.** While its software is away, strangers can stop a desk's consuming, and with it the wallets' payments that go through it.

**Not tried.** Nodes could keep different tokens' notes in different runs. Junk would then never be held, but a busy mailbox would have far more runs.
