# `dev start` exited with 0, and left no node

**Found by** the upgrade check, once: after a kill, one node logged nothing and never ran.

**Cause.** `dev start` passed over any node whose pid file was locked, and a process that has been told to end holds the lock until it is gone.
That is seconds for a clean stop, and a moment for SIGKILL. The first is easy to repeat. That the check met the second is inferred, and not shown.

**Fix.** It first waits for such nodes to end. It knows them by a pending signal, or by the first byte of the pid file, which a stopping node unlocks.

**Test.** `TestDevStartReplacesANodeThatIsStillStopping`. No test holds a process between SIGKILL and its end.

**Cost.** None found.
