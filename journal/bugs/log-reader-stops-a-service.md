# The reader of its log could kill or hang a node or a desk

**Found by** a model that tested what the code assumes about outside things. It showed in two ways:

- The reader went away. At its next line the program died of SIGPIPE, which systemd takes for a clean exit.
- The reader stalled. A desk logs from its writer's loop, so it stopped paying, while `/healthz` said that it was well.

**Cause.** Both wrote their logs straight to standard error.

**Fix.** A node, a desk and `token serve` ignore SIGPIPE, and write their logs in the background. A line waits for the reader for 50 ms at most, and not at all behind another. Past 4,096 waiting lines they are dropped, and the log then says how many.

**Tests.** `TestADeskPaysWhateverBecomesOfItsLogsReader` in e2e, and `TestALogThatIsNotReadDropsLinesAndSaysHowMany` in internal/cli.

**Cost.** A log that is not read loses lines.
