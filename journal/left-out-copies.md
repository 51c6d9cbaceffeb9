# Copies that a resumption left out

**Problem.** [The rule for given-up copies](given-up-copies.md) looks for another disk that has spoken for the operator. It missed a successor with a lower epoch, and one that had only claimed.
A third way in was new: no successor at all. Four operators go back to images of one clean stop and resume while the fifth is down, and its only disk has the lost writes.

**Chosen.** The evidence is about the shard, not about the operator. Writes are lost only where a shard goes on from disks that may be old, and the nodes notice that already, since they warn of it.
So a replica dates each such resumption, and the date spreads on pages and records. A copy that lacks a date which a mark has followed, and that was away for that mark, is left out.
A copy keeps two dates, so that a plain reboot after the mark hides nothing.

## Why erasing it loses nothing

It is erased only once three others vote, and each has compared with a majority since the mark. Each then holds all that was confirmed by then and not given up.
The copy has saved nothing later, since it deals with no peer that has the mark before that peer's verdict.

The earlier argument showed two histories that no node can tell apart, in one of which the disk is healthy. That is true, but the healthy disk's extra note was never confirmed, so erasing it is safe in both.

With four operators, two voters are enough to catch up from, and too few to compare. One of 6,000 seeds with marks waited for that for ever, so such voters need not have compared.

## Options

| Option | Result |
| --- | --- |
| Erase every copy that missed a mark | It closes everything. But an operator that was only down for a mark loses its vote, so three running operators may not write. |
| Each copy keeps its line of epochs | It finds a successor only, and must follow moves and catch-ups. |
| A count of merges, raised by consent | Restored disks that pass for a power cut need no consent. |
| Compare the copy's contents with the voters' | A node that died at a peak has unconfirmed notes in most shards, and a payer's chain is in another shard than its notes. |
| A left-out copy turns bad | Built first. With marks in every seed, 10 of 620 stalled: two left-out copies and one lost disk needed `node recover`. |
| It turns unproven, and is merged if all five answer but fewer than three vote | A power cut of the others would let it in. |
| A vote on the word of a durable counter is dated too | Built. Three of about 900 seeds with durable counters then had three operators up and no writes, since one was left out. A counter that matches is evidence. |
| It turns unproven, and answers as an empty disk while the others can do without it | Chosen. |

## What is left, and why

**No resumption was noticed.** Three operators are put back together with their write counters, or one with its durable counter, so they pass for current. Operator 0 is down, with disk D, and the others mark the recovery.
In another history nobody was restored, the mark was a precaution, and D's last writes never left it. Until D's contents are read, every disk and message is the same in both.
Only the first option above treats them alike, and it costs the second history a voter that [promise 5](../docs/promises.md) counts on. A close exposes the money, as before.

**Too few disks.** If the bad and the left-out copies are three or more, the left-out one may have the only copy of a saved write, since the mark may have been a precaution. Saved writes come first, so it is merged.
The nodes then warn that they resumed from disks that may be old.

**It came back before the mark.** It is then merged like any disk. If a payer has gone on meanwhile, that is the harm of a restore that nobody has marked yet.

**It outranks its peers,** with the epochs that they took in the abandoned history. That was a bug, which [eras](eras.md) have closed.

## Cost

Three bytes on each page of a feed, and five on each `Record`, until the first resumption. Each resumption has the peers ask for one more page.
An operator that was down both for a joint reboot and for a mark after it copies its shards again, even if nothing was lost. Until three others vote, it does not.
