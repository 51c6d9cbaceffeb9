# The TypeScript inbox showed a deposit as money before it could know

**Found by.** A model that read the clients.

**How it showed.** Nobody answered whether a listed sender had [replaced its key](replaced-key-still-reads.md). `collect` left the deposit waiting, but `inbox()` and the page counted it, though it might be a thief's.
An heir's refund that waited for an answer was shown as going back.

**Cause.** Only `collect` took such notes out of a page before it booked them.

**Fix.** The draft itself books no note that waits for an answer, and gives that as the reason why it is not credited.

**Test.** "the inbox shows no deposit as credited while it waits for that answer" in `ts/test/replaced.test.ts`.

**Cost.** None.

## `collect` called such a collection saved

**Found by.** A model that tested the Go client's twin of this code.

**How it showed.** `collect()` left the deposit waiting and said `saved`, which promises that nothing is left. It also waited a whole timeout for each page that held a note of that sender.

**Fix.** It consumes the other notes, and then gives the question's failure as its verdict on the rest. It remembers a sender with no answer until it ends.

**Tests.** Both in `ts/test/collector.test.ts`.

**Cost.** Such a collection is `refused` with `no_answer`. Its `notes` are consumed all the same, as with any other failure.
