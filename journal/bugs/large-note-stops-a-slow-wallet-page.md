# One large waiting note still failed a wallet page's payments on a slow line

**Found by** a model that tested what the code assumes about outside things. After [the first fix](slow-line-starves-a-wallet.md) the page still lost two payments of four, now and then, on a crowded machine.

**Cause.** The page fetched its whole inbox again every few seconds. On a line of 1 Mbit/s a note of 255 KB thus took half of all time, for as long as it waited. A payment that began during a fetch
queued behind it, and each of its calls has 5 s. Of ten payments at odd moments, four took 4 to 6.7 s. The failure itself did not repeat, so this cause rests on those times.

**Fix.** A wallet remembers the first 4 MiB of its inbox, and its cursor, and fetches only newer notes. It starts from the front again once a transition has consumed anything, which the headers show.

**Test.** `ts/test/inbox.test.ts`.

**Cost.** Up to 4 MiB of sealed notes in memory, and their contents, and one more small read for each look at an inbox that is not empty. A payment still waits behind the one fetch of a new note.
