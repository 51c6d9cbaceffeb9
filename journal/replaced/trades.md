# Tests replaced for trades

| Test | What changed | What guards its promise |
| --- | --- | --- |
| The vectors "an advice of an unknown event" and "an unknown field" | Event 8 and bit 8,192 now have meanings. | The same vectors, with event 12 and bit 16,384 |
| `TestEachKindOpensOnlyInItsKindOfNote` | An offer and a take may be in either kind of note, as a recall may. | The same test for all other slips. The simulator's forgers send both as outputs. |
| The economy's cashing out | Its orders have no guard. A stale one was drawn at random, and four in a row used up the rounds. | The same limit of rounds. All other orders still draw guards, and `checkGuard` judges them. |
| Eight breaks of tellers' rules | Their text follows lines that have moved. | The same breaks, with the same symptoms |

`TestAnOrderOfADesksReplacedKeyGetsNoVerdict` looked at the teller's last transition, which by chance could also hold the list that a recovery now sends. It now counts over all transitions, and leaves lists out. Nobody else has checked that.
