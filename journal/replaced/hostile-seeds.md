# The hostile simulation left the fuzzer

CI gave `FuzzCheckedInput` 400 inputs under Go's fuzzer. That fails any input that takes 10 s. The fuzzer's counters make one take about 3 s in place of 0.15, and on crowded cores seed 10 passed the limit. It passes as a plain test.

An input is only a seed, so coverage could not guide it. CI now plays seeds 0 to 599 as a plain test, with the same checks. They are more, and are the same in every run. A true hang still meets the test's timeout.

A second reader found the checks the same. Lost are the fresh seeds of each run, and the limit of 10 s for each. It also read the change to the retiring node's test, which loses only the assumption that a started node is ready.
