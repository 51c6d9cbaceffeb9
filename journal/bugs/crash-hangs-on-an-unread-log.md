# A node that crashed while nothing read its log never ended

**Found by** a model that tested the fix for unread logs. The node served nobody, and its unit saw no reason to restart it.

**Cause.** The program's own lines go through a queue. But Go's runtime writes the report of a crash straight to standard error, with all else stopped,
and that write blocked on the full pipe.

**Fix.** A node, a desk and `token serve` make standard error non-blocking if it is a pipe or a socket. A pipe is opened anew for that, so that
its other writers are not affected. The program's own writes wait for room as before.

**Test.** `TestACrashEndsANodeWhoseLogNobodyReads`, with a pipe and with a socket.

**Rejected.** A kernel timer that kills a process which stops renewing it would also kill one that was only paused.

**Cost.** The part of a crash's report that does not fit into the pipe is lost. The cause and the failing goroutine come first.
