# Tests changed when pages came to rest less

Both are in `internal/protocol/host/needed_test.go`. Their limits are the same.

| test | what changed |
| --- | --- |
| `TestABusyNodeRestsBetweenPagesThatNoClientWaitsFor` | Its rounds were 5 ms apart, a quarter of a rest of 20 ms. They are now a quarter of whatever the rest is. |
| `TestABusyNodeLevelsOneLaggardFirstAndKeepsTheOtherWaiting` | It has one core, and its first laggard returns credit, or that would run out within the second. No write waits for either laggard, which the test had relied on the node never to work out. |
