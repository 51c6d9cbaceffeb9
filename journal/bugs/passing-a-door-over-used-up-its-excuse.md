# After a restart of all, a wallet paused for seconds

**Found by** the work on left-out disks, whose `send` just after a reboot of three operators took 5 to 10 s.

**Cause.** An operator's first word that it cannot serve earns a wallet another dial. [A door that catches up](../lag-feeds-itself.md#a-door-that-catches-up) used that word up, so the real refusal which followed began a pause. No release had this.

**Fix.** A dial that is passed over does not count.

**Test.** `TestToPassADoorOverCostsAWalletNoPauseWhenItsNodeThenDeclines` took 15 s of its clock before.

**What is left** is older. Dials that no node takes begin the same pauses, so such a `send` still took over 5 s in 6 of 9 tries, and in 7 of 8 on the code from before.
