# A crash as a container's first process looked like a bad setting

**Found by** a model that tested machines and containers.

**Cause.** Linux drops the SIGABRT that process 1 sends itself, and Go then exits with 2.

**Fix.** As process 1 the program runs itself as a child, passes signals on, and exits as a shell would: with 134 for a crash.

**Test.** `TestAContainersFirstProcessDoesNotEndACrashAsBadInput`.

**Cost.** One idle process more in such a container.
