# A pass of a shorter plan was given as the check's verdict

**Found by** a model that read the tests' history.

**How it showed.** On virtual machines, the whole plan broke two checks after a clean reboot with two operators down. The next run had a shorter plan and no fix, and its "52 of 52" was reported.

**Cause** of that failure, most likely: [a clean reboot during a move](reboot-during-a-move.md), which is fixed.

**Fix.** `promisecheck/hosts` has one plan, of 720 s, and no flag shortens it. Since `d0bd4aa` it reboots an operator during moves with two down, at 524 s, and that step fails if the moves have already ended.
The virtual machines were not run again.

**What is left.** Two runs of the whole plan on crowded cores held 46 and 48 of the 52 checks. One of `224d31f` on 24 cores held all. [Every run](../independent-check.md) is recorded with its plan.
