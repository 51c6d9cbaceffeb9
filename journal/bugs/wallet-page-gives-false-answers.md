# The wallet page gave false answers

**Found by** a model that tested the two pages in Chromium.

**How it showed.** A declined direct note was "Arrived" once another device had collected the notice. The page said that it kept checking a note that it had left.
A second window showed "Nothing was sent under this id". A desk that had left was blamed on the operators. A return behind 50 notes went unseen,
a key file's `credit-from` line was ignored, and "too low" outlasted a collection.

**Cause.** Each had its own: a notice was not stored, only saved payments were looked up, `settle()` threw for a letter that was gone, and `Closed` had no obstacle.

**Fix.** The client stores a notice that it has seen. Since it may never see one, a direct note is at most "Taken". The page looks up the notes that it has left, and asks again
while its inbox is longer than its list. `settle()` passes over a letter that is gone. The option `keyFile` applies a key file's lines, if the chain has seen none: the browser's copy may be stale.

**Tests.** `e2e/wallet_answers_test.go`, and in `ts/test/outcomes.test.ts`, "settling passes over a payment whose own call has dropped it meanwhile".

**Cost.** A direct note is never green.
