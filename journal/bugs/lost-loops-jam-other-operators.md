# A node that came back empty with fewer loops jammed other operators

**Found by** a tester, in a recorded run under faults. The node passed `node ready`. From then on another operator said "busy" or "catching up" whenever its majority needed that node.

**Cause.** The peers had written to a loop that never came back. Its mail went to loop 0, which answers under its own number, so that debt was never paid.
But the link's heartbeats were booked to every loop that it had carried mail for. So the lost loop stayed alive, was probed for ever, and counted as its operator's slowest node.

**Fix.** A heartbeat says how many loops its node runs, and speaks only for those. A lost loop falls silent like any dead node, and is left out after a second. It costs a byte, and changes the nodes' protocol.

To go by each loop's own mail would have needed no byte. But a heartbeat is there for the loop whose mail is late.

**Test.** `TestLostLoopsHoldUpNoOtherOperator`. Without the fix the operator lets about one write a second through.
