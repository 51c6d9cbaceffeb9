# The status commands disagreed with what writes did

**Found by** models that tested the operator's tools and the disks. `may-restart` said "safe" while the others had hung disks, broken links or
full disks, and the stop then ended all writes. `node status` counted hung disks as a majority. `status` called three low disks a refusal while
notes were saved. `NoterelayNoMajority` could not fire with hung disks.

**Cause.** Six places each had a rule of their own, over figures that could not carry the answer. "Voting" ignored the disk and the links.
"Writable" did not say whose votes it rested on, so nothing could take one operator out. One flag stood for both a low and a full disk.

**Fix.** A node reports a `Stance`: for each shard, whose votes it can count on, which of those have room, and whether its own disk answers.
Package `outlook` alone judges stances, for every command, path, metric and page. A peer that has owed an answer for 3 s, the time after which a
write is in doubt, does not count, although it sends heartbeats. `may-restart` and `seat sign` judge the network with the node or the seat taken out.
They take no cached report, and count an operator only on its own word, and not while it lags or stops.

Only a node or a client that asks is sent a stance, so the earlier releases still read all that they get. Theirs is guessed from what they do tell,
and within what the upgraded operators say. A model that tested the first guess found that one old operator could outvote four true stances.
Another found that the guess gave an old operator the vote of an upgraded one that said it did not hear it. `may-restart` then said "safe" in a half-upgraded network, and the stop
ended all writes. The guess now takes the upgraded operator's word on that link. Nothing tells of a broken link between two old operators that each still have a majority.

**Tests.** `TestWhatIsRefusedNowAndWithoutOperatorZero`, `TestAHungDiskCountsAsDown`, `TestStatusTellsLowDisksFromFullOnes`,
`TestNoRestartIsSafeOnTheWordOfANodeThatHasJustFrozen` and `TestTheAlertsFireWhenTheyShould`.

**Rejected.** Folding a lack of room into the set of stalled shards needs no new request. But old clients would then call full disks "no majority".

**Cost.** One new request, `AskStance`, which costs a second dial at a node that is yet to be upgraded. A report asks each sibling two questions.
A hung disk under an idle node is not seen until something is written.
