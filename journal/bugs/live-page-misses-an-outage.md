# The live page said "writes go on" with three operators frozen, and gave smaller false answers

**Found by** a model that tested the two pages in a browser.

| It showed | Cause | Fix |
| --- | --- | --- |
| "Writes go on", for a second after three operators froze | An idle node learns that its peers are silent only by being asked, so its first answer is old. | If any operator is silent, those that answered are asked again. |
| 0 notes a second, as an operator died | Its last second's count died with it. | That sample has no rate, and is not plotted. |
| A proxy's 502 page as text, and no links to the others | Every reply was taken for the node's. | The node marks its own. |
| Links to a seat's old holder, with the viewer's access | The page read the operators' addresses once. The test of a handover found this. | It reads them with each view. |
| A link for a removed auditor, which never showed a root | `live` took a denial for an outage. | It fails. |
| A link from an outage that never worked | `live` guessed that the first desk had joined. | It asks, which needs no majority. |
| Desks that had not joined, among those "under one root" | All listed desks were counted. | They are counted apart. |
| Too few waiting notes, on a node that had just restarted | The count was called complete once the node voted. | It must also have what it missed. |

**Tests.** Those in `e2e/live_truth_test.go` run in Chromium, also behind a proxy, over HTTPS and across a handover. For the last row,
`TestAnOperatorThatLacksWhatItMissedIsUnsteady` and `TestANodeThatStartedCutOffComparesOnceItIsNot` hold the flag that the page reads.

**Rejected.** Calling it an outage whenever fewer than three operators answer this node. Its own links may be what is broken.

**Cost.** The page makes two requests a second. While an operator is silent, a view takes a round trip more.
