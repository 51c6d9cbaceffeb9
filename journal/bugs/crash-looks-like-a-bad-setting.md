# A crash ended with the status of a bad setting

**Found by** a model that tested what the code assumes about outside things. A node and a desk that were refused memory both ended with status 2, which their units do not restart.

**Cause.** Go ends every panic and fatal error with status 2. For `pay` that also reads as "nothing was sent".

**Fix.** The program asks Go to end a crash with SIGABRT, for every command. The units already forbid core files.

**Test.** `TestACrashDoesNotPassForABadSetting` in e2e.

**Cost.** A crash prints every goroutine's stack.
