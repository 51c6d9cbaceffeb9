# Tests that changed with the rule for frozen nodes

`swarm/known_test.go` pins each miss of a scene to the nanosecond. Quiet peers are now probed, and long polls ping sooner, which draws every schedule anew.
No limit changed. The same three scenes miss, 17 times where there were 19: `ailing-majority` on 2 seeds of 8 (3 before), `two-ailing` on 6 (7),
and `one-slow-node` its goal on 1 (2) and its aim on 8 (7). The worst rate of `ailing-majority` fell from 55 to 47 a second, and the worst p99 of `one-slow-node` from 725 to 203 ms.
