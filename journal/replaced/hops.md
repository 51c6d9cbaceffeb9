# Tests changed when a root's read became one round trip

| Test | The rule that it pinned | What guards its promise now |
| --- | --- | --- |
| The break "a member's key is not checked" | The text of the line that checked the key | The same scenario, with that check taken out of the new line. It is caught. |
| The known misses in `sim/swarm/known_test.go` | Exact figures, which any change of timing draws anew | Recorded again, with no limit changed and the same runs missing. `one-slow-node/6` went from 71 to 491 ms, and why was not traced. |
