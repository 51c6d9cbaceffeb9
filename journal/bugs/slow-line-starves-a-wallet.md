# On a line of 1 Mbit/s a TypeScript wallet could not collect, and its page could not pay

**Found by** a model that tested what the code assumes about outside things.

**How it showed.** With 300 KB waiting, every `collect` was refused. One note of 255 KB made most payments in the page fail.

**Cause.** A WebSocket shows a frame only when it is whole, and a pong waits behind it. The client called the operator silent, and asked the others for the same page on the same line.

**Fix.** While a request that may be large is out, silence moves it only after 3 s, and closes no connection before its deadline. Pages start at 32 KiB, and follow the line's speed.
That was not enough for the page, which still failed two payments of four: it read its inbox twice at once after each write, and again as soon as a read had ended.
Those reads never overlap, rest for as long as they took, and pause during a payment. A payment does not have the inbox read again, since it consumes nothing.

**Tests.** In `ts/test/outcomes.test.ts`, "a large note crosses a slow line once", and in `ts/test/reading.test.ts`, "bulky reads never overlap, and leave the line free".

**Cost.** A node that hangs in the middle of such a request costs 3 s, not 0.1 s.
