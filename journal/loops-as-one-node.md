# Showing several loops as one node

A node runs [several loops](../docs/internals/loops.md), and every command, check and metric had read one Core. The design expected this to be most of the work.
It was not, since an operator of several nodes already had a rule for joining reports.

## Joining the answers

| Option | Finding |
| --- | --- |
| Each loop answers as a sibling does, and the commands ask them all | Not built. Every command, the chart's probes and Prometheus would have to know of loops. |
| Add up each loop's counts | Not built. Two loops hold a shard while it moves, so a node would want more shards than there are. It would be unready, and its copy never whole, for as long as it deals out its shards. |
| Ask all loops at once, and join their reports with shards as sets | Chosen. `report.add` serves for loops and for nodes. `Core.Wanted` was all that the protocol lacked. |

A node counts its own shards from its Cores, and not from its table, which follows them a moment later. Otherwise `node ready` could pass while `status` said that the operator did not vote.
A loop that does not answer makes the node stuck, and its archive unchecked.

## How many loops a local node gets

By itself each of five local nodes would take the whole machine for its own. A variable in the environment would do for `dev up`, but the drills and Compose run
those nodes by hand, and each change of the count moves shards. So the count goes into `node.toml`. An older program refuses that setting,
so `bench --program` first asks it for `max_loops`. The chart goes by the cores that a pod requests, since one with no CPU limit sees all of its machine's.

## What the runs showed

- 105 tests of operators' procedures ran with 3, 2 and 1 loops side by side. One failed, because it counted one file of a durable counter where there is one for each loop.
- In one run of `promisecheck` with two nodes to an operator and mixed counts, a handover stopped at its second signature. Its error was lost with the run, so the check now logs that at once.
  The logs show shards being placed by their load in that second, and a shard has no voter at its operator for an instant of each move. So a guard now waits up to 5 s for an operator
  that lacks only some shards. The same seed then passed, but the cause is inferred, and no test forces that instant.
