# Two failures on a crowded machine that were bugs

## Stray losses became a crowd

The independent check once saw "no operator answered" with all operators up. Its regulars lose one connection in ten for good.
A wallet remembers a silent operator for 30 s and passes over it, so nothing cleared the mark, and the marks of visits that went well added up.
With more than a minority marked, each visit paused from its first dial: at 0, 0.8, 3.2 and 5.7 s of its 6 s. Three losses in a row could end the call.

A served request now leaves only the latest minority marked. 150 wallets sent for 15 s with the same loss:

| | Visits | 1 to 2 s | Over 2 s |
|---|---|---|---|
| Before | 11,804 | 3 | 17, up to 4.9 s |
| After | 13,362 | 3 | 0 |

Five losses in a row still end a call. A storm was not measured again. A visit that fails keeps all its marks, as before.

## Chrome leaves a transaction unanswered

The page stopped for good when its database was cleared under it. The first guess was the withdrawal after a minute, but the deadline on the page was that of the first try.
A loop of puts and lists hung at the first clearing: Chrome sends `close`, and neither `complete` nor `abort`. The store now fails its open calls on `close`. It went on through 493 of 493 clearings.

Two clearings within milliseconds can also leave a request to open unanswered. Asking again did not help, since the later requests got no answer either. That is left as it is.
