# What CI no longer runs

No test was deleted, and no limit, seed or fault changed.

| What | Why | What guards its promise now |
| --- | --- | --- |
| The known bugs' `steady` and `race` scripts | A `race` could never fail CI, and a `steady` one failed it when its bug did not show. | `.ci/known-bugs` runs them all. The tests of the charts stay in CI. |
| The long tests of `client`, `internal/node` and the smaller packages, without the race detector | Each ran twice. | The same tests, with it |
| Two of `promisecheck`'s three untimed runs | They have the load and the faults of the timed ones. | The three timed runs, and the untimed run of every local fault |
| Three checks of the wallet page's text, made at once | The text can be drawn a moment later. | The same checks, which wait for that exact text |
