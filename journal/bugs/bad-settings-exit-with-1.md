# Some bad settings exited with 1, and two founding mistakes got the wrong answer

**Found by** models that tested the operator's tools. A write counter inside `data` and a missing `web_cert` exited with 1 and named no line, so the unit
restarted the node for ever. `operator new` put a seed with no host on the public card. `node init` refused a new volume for its `lost+found`.

**Cause.** Those settings were first looked at inside the running node, where every failure is alike. A seed's host was never checked.
`node init` took any name in the folder for an earlier disk.

**Fix.** `Config.Check` finds what would fail every start, and the command names its line. That also covers a file in a folder's place, two ports that
are the same, an address that siblings cannot dial, and a pid file with no folder. Another node's data folder exits with 2 as well. What may pass by itself, such as a volume that is not mounted yet,
still exits with 1. New cards and networks refuse a seed with no host, and spaces around a seed are dropped when it is read.
`node init` passes over `lost+found`, and names anything else.

**Tests.** `TestASettingThatNoRestartMendsIsBadInputWithALine`, `TestASeedThatNobodyCanDialGetsIntoNoNetwork` and `TestAFirstDiskIsMadeOnANewVolume`.

**Cost.** A network file that has a seed with no host is still read, since its other seeds serve.
