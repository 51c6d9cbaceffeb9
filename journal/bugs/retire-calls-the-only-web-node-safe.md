# `node retire` called the only node that serves browsers safe to switch off

**Found by** a model that tested the operator's tools. An operator moved to a new node and retired its first. Browsers then could not reach that operator, and no status showed it.

**Cause.** The command [checked the seeds](retire-calls-the-last-seed-safe.md), and not the `web` addresses.

**Fix.** It no longer calls a node that serves browsers safe to switch off. It says to keep it running until a `web` address leads to another node, and `--json` has `serves_browsers_at`.

**Rejected.** To decline, as for seeds. A `web` address is often a proxy's or a load balancer's, which the node's machine may not reach, and one answer from it does not show which other nodes are behind it.
So the command would decline for operators that have done all that it asks.

**Test.** `TestANodeThatServesBrowsersIsNotCalledSafeToSwitchOff`.

**Cost.** None. The status is still 0, so a script must read that field.
