# A node under a long load says "not ready" (partly fixed)

**Found by** the benchmark: `long-run.json` had 10,000 to 15,000 such replies in a run, with no fault.

**Traced** with a build that counted each cause, and took the loop's stack whenever it stalled. The nodes ran that workload for six minutes at 12,000 and
14,000 notes a second, on a machine so crowded that they were overloaded. A run of 70 s at 10,000 had only 64.

| Why the node said so | 12,000 a second | 14,000 a second |
| --- | --- | --- |
| Its peers had given it up as slow, and it was fetching much that it had missed | 4,904 | 150 |
| It fetched little any more, and had yet to finish comparing all its shards with a majority | 10,049 | 8,660 |
| Its loop or its sync had stalled for over half a second, or just had | 2,140 | 1,592 |
| Other | 91 | 308 |

So the count does not come from the node's age. A node is held up for a second, falls behind, and turns clients away until it is level. They go to
another operator, so this costs a round trip. The comparison took over five seconds in one run, since it yields to live traffic.

**One cause of stalls is fixed.** A loop stood for 4 s in the check of one transition's spent ids. That check went through the ids downwards, and
the page cache knows only the stretch from the id that was asked for upwards. So late notes that fall between two pages cost one read each: 8,000 for two
pages in the test. The pages are read upwards instead. That this was what held that loop is inferred from its stack; the stall did not come again while reads were counted.

**Test.** `TestLateIDsThatFallBetweenTwoPagesShareOneRead`.

**What is left.** A node could take clients again before its comparison ends, which no promise forbids. But a node with a slow disk also fetches
slowly, and must keep them away, so a rate cannot tell the two apart. That was not attempted.
`stalls/overloaded-node-says-not-ready.sh` in knownbugs shows it: five nodes on one core, offered 10,000 notes a second, said so 1,829 times. On one crowded core, 100 a second gave 147.

**Cost.** None found.
