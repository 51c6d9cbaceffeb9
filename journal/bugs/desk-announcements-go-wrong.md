# The record of where a desk runs went wrong

**Found by** a model that tested the desks.

**How it showed.** A desk that was fenced while it caught up announced itself, so `--yield` stopped the promoted standby. A `pay --take-over`
that only repeated a known id erased the running desk's announcement, and a standby then started with no promotion.

**Cause.** Neither write of the record was tied to a claim of the chain.

**Fix.** A desk confirms its claim between reading the record and replacing it. `--take-over` withdraws the record as the command ends, and only if its writer has claimed.

**Tests.** `TestAnIdleWriterCanLearnThatItIsFenced` and `TestATakeOverThatFencesNobodyLeavesTheDeskAnnounced`.

**Cost.** One more claim at a desk's start. While `receive --follow --take-over` runs, the desk that it fenced stays on record.
