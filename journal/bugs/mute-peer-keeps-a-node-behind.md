# A peer that sends no pages keeps a returning node behind for ever

**Found by** a test that was written to check that a node which has missed much turns clients away only for a while. A model that read the tests' history had noticed that this check was dropped.

**How it showed.** In the simulator, a node came back 1,000 notes behind. Their writer answered everything but its requests for pages. The node never became level, though three other peers had the notes.

**Cause.** A voting replica always asked the peer that had told it of the gap. Only one that was catching up moved on.

**Fix.** Every replica moves on after four unanswered questions, and stays with the peer that answers until the gap is filled.

**What failed.** The first fix only moved on. Each page then reset the count, so the node went back to the mute peer, and got one page in four seconds.

**Test.** `TestALaggingNodeServesAgainThoughAPeerSendsItNoPages`.

**Cost.** None.
