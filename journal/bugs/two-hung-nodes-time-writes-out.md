# Two hung nodes of fifteen made writes time out

**Found by** a model that checked clients' histories. With one frozen node at each of two operators, 3 to 6 of 100 sends ended in doubt. With those operators wholly frozen, none did.
And while siblings were cut off from each other, new notes ended in doubt long into the outage. The independent check found that too.

**Cause.** A node declined calls for a sibling only after a failed dial. A frozen or unplugged one fails none, so calls were forwarded into silence, while the forwarder answered the client's pings.
A client waits 3 s for a chain's write at such an operator, and two used up its 5 s.

**Fix.** A node probes a sibling while calls wait for it (`protocol/watch.go`). If that gives no sign for 600 ms, or only heartbeats for 1 s, its calls are answered, and further ones
declined until it answers. Both limits grow with the majority's round trip, so an overload is not taken for a hang.
A node that has heard neither from the sibling nor from a majority holds a write until the sibling answers, so that in an outage even the first is declined. The fix is in the node, so it serves both clients.

**Tests.** `TestCallsForASiblingThatHangsAreDeclined`, frozen and with a slow disk, and `TestANodeThatIsCutOffLeavesNoForwardedWriteInDoubt`.

**Rejected.** Holding every write for a sibling that was quiet. With hundreds of nodes nearly all are, and each note would cost two more messages.

**Cost.** On an idle network a forwarded write takes one more round trip between siblings. A sibling with a call open for over 100 ms is probed two or three times a second.
After a cut, the first call for a sibling that has said nothing since is declined.
