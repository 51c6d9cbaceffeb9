# The tests that changed for several loops, checked

No test was deleted, and no limit, timing, workload or seed was eased.

| Test | Change | Verdict |
| --- | --- | --- |
| `e2e/counter_test.go` | Runs three loops, and expects three counters. | As strict. |
| `internal/node`: `disk_test.go`, `room_test.go`, `flaky_test.go` | Look in every loop's folder, and send to a shard of the loop that they harm. | As strict. |
| `internal/node`: one test each in `access_test.go` and `hoarding_test.go` | Pinned to one loop, as they ran before. | As strict, but they say nothing of several loops. |
| `internal/sim/breaks`: two edits | Follow the rules' new text. | They remove the same conditions. |
| `internal/sim/swarm` | The old seeds draw what they did. Those with loops are further ones. | As strict. |
