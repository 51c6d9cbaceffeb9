# Clean stops hang an upgrade from the nodes' protocol 2

**Found by** the independent check's upgrade. From `b39d9fb` and `07626a5`, writes stop once three operators have stopped cleanly and started the new program. They resume when the other two have done so too.

**Cause.** A clean stop leaves a mark, which the next start must spend at its referees before it votes. The referees still run the old protocol, and the two cannot talk.

**This stall stays, since its cure loses data.** The three new nodes could vote by their write counters, and leave their marks unspent. But C's mark names D and E, which then never learn that C has run.
An image of C's stop could later spend that mark with them, and the three would vote without what A, B and C had saved. That takes only one restored disk.
The other cure is for the new program to speak the old protocol, which would be code kept only for old programs.

**End.** All five now [restart at one time](../one-version.md#the-order-of-an-upgrade), which `promisecheck/upgrade` checks with clean stops.
