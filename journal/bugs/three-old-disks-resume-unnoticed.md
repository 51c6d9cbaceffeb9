# Three restored and rebooted disks resumed in silence

**Who found it.** A model that tested the operators' tools.

**How it showed.** Three operators saved a note while the other two were down, and then restored backups and rebooted. Writes resumed with no `node recover`, the note was
gone, and nothing said so. The runbook promised that writes would stop.

**The cause.** To the nodes this is a power cut, and [in general it must be](../old-disks.md). But they also threw evidence away. A peer knew how far another's disk had
come only in memory, so a restart of the two witnesses was enough to forget it.

**What was fixed.**

- Nodes save the other operators' stamps (`protocol/host/seen.go`): once a process has written anything, and then every 10 s. So a copy that was made while its node was
  stopped is known for old by any peer that has since heard from that node and written anything. Three such disks stop writes.
- A node shows the stamp that its disk was doubted at until it has voted again. The first fix showed it for one start only, and a model that tested it
  hid three old disks by restarting their nodes once more.
- When a shard resumes from three or more disks that nothing vouches for, by a merge or by the marks of a joint reboot, all five operators tell of it
  (`protocol/catchup/unvouched.go`): in the log, in `node status`, in a metric and with an alert. They say whom to ask and what to check.
- The runbook says when writes stop, and when they cannot.

**What was not.** If no other operator was up between the backup and the restore, the note is still lost, and writes still resume. Only durable counters prevent that.
Nor can peers tell a copy that was made while its node was still waiting to vote, unless they have seen a later epoch.

**The tests.** `sim/traps/unvouched_test.go`, with its breaks in `sim/breaks/gather_test.go`, and `TestAResumptionFromThreeUnprovenDisksIsInTheLogTheStatusAndTheMetrics` in `node`.

**Wrong turns.** The first version saved siblings' stamps too. They are restored together with their operator's other nodes, so that gained nothing. Saving a stamp whenever it changes
would keep two idle nodes writing for ever, so stamps go only with rounds that write anyway.

**The cost.** One small key for each peer, at most every 10 s. The warning also follows every harmless power cut or joint reboot of three operators. `node status` and the metric
forget it when the node restarts, and the log keeps it.
