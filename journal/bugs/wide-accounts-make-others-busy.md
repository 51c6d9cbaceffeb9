# Wide accounts made others' payments busy

**Found by** a model trying the suspected faults, with all five nodes on one core.

**Cause.** A transition cost its token one unit, though every node works for each desk of its account.

**A partial fix.** It costs at least one unit for each 16 members beyond 128, so 57 with 1,024. A transition that pays as many notes costs no more than before.

**Test.** `TestATransitionIsChargedForTheWidthOfItsAccount`.

**Cost.** With a default token, a desk in a treasury of 1,024 commits 17 transitions a second at one node. Its payments then share them.

**The case still fails,** on a core that other work shared: 7 of 7 payments were busy, while its control passed. The token still had 90 transitions a second saved, 17 at each node.
In a profile, a quarter of a node's time went to checking wide roots from its peers, most of them in feeds. Their pace is fixed, whatever the machine.

**What failed.** Wide accounts' folds and loads were slowed in proportion to the peers' backlog. Up to tenfold, 3 of 8 and 5 of 7 payments failed. Up to fortyfold, with longer turns too, 3 of 6 and 6 of 7 did.
That was undone. Not to check or send a root that the receiver already holds is the next thing to try.
