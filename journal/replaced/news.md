# Tests replaced when readers began to be told

| Test | The rule that it pinned | What guards its promise now |
| --- | --- | --- |
| `TestAFollowerGetsEveryLateNoteAndNoSpentOne` | A follower's survey took long enough for the last commit to arrive, so its reader could consume every note of a page. | The same test. Its reader now leaves out what it consumed after the page's number, as real readers do. Any other spent note still fails the commit, and the oracle judges every page. |
| The known misses in `sim/swarm/known_test.go` | Exact figures, which any change of timing draws anew | Recorded again, with no limit changed. Seed 56360 now recovers in 9.8 s of the 10 allowed. That is chance, and nothing was fixed. |

**A second reader's verdict on the first:** it is as strict about the promise. It leaves out only a note whose consumption is later than the page's number, and no page ever promised to know of that.
The oracle still fails a page that has a note consumed up to its number, or whose number is lower than the chain's at the pass's start. With the node's filter of spent notes taken out, all ten seeds fail.
One thing is no longer checked, and was only checked by chance: that a commit reaches the follower's operator before its next page.
