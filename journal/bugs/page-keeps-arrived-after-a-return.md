# The wallet page kept "Arrived" for a payment that had come back

**Found by.** A model that tested the clients, in a real browser.

**How it showed.** Another device collected a payment's return, and a short outage followed. The row stayed a green "Arrived" after the outage.

**Cause.** The page asks once more after each payment when another device has written. It counted a question as done when it was put, so one that failed was never put again. A look also ended at its first failure, so that one of its slow answers could replace a later look's.

**Fix.** A question stays due until it is answered, and takes its turn behind the others. A look waits for all its questions.

**Test.** `ts/test/fates.test.ts`.

**Cost.** During an outage the page repeats its open questions, 8 at a time.
