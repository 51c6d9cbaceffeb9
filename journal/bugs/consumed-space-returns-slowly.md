# Consumed space took a minute to return

**Found by** a model that tested the disks. With two fifths of 1.5 GB consumed, an idle node took 62 s to free it.

**Cause.** Cleaning copied 1 MiB a tick, however much was due.

**Fix.** A tick copies a tenth of what is due, between 1 MiB and half a segment. The same case took 8 s.

**Test.** `TestCleaningSpeedsUpWithItsBacklog` in internal/protocol/mailbox.

**Cost.** While a large backlog is cleaned, the disk copies up to 160 MiB a second beside the log. The time still grows with a backlog of many gigabytes.
