# `fate` in another folder judged a batch by its first payment

**Found by.** A model that tested the clients on real processes.

**How it showed.** A desk had once sent a message with `--id`. At its standby, `fate` said `returned` of a batch of which 1 of 401 had come back, and `consumed` of one of which 400 had.

**Cause.** Such a desk records each id, with one recipient. `Find` joined that recipient to the id's first payout, and never looked for further ones.

**Fix.** `Find` sees the second payout, and then names no recipient. So `fate` and `Outbox.Fate` say that the batch is saved and that only the paying folder knows more, as they do for a desk that records no ids. The TypeScript client pays no batches, and traces only the notes that its own store made.

**Test.** `TestFateDoesNotJudgeABatchByItsFirstPayment`.

**Cost.** In another folder, `fate` of such a batch exits with 1, even where the first payment's fate was that of all.
