# The benchmark's tests that changed with the tellers

None was deleted, and the checker in `internal/bench/check` is unchanged.

| test | what it pinned | what guards its promise now |
| --- | --- | --- |
| `TestAHistoryIsRepeatedAYearLater` | Every note with no money belongs to the wallets' backlog. | The same counts, without the notes to members, since orders carry no money either. |
| `TestEveryShippedWorkloadIsUnderstood` | Two workloads have keys that need tellers, and are unsupported. | The same test: no key is unsupported. |
