# A damaged or old list of revocations revived a token

**Found by** a model that tested the operator's tools. Three operators saved a revocation and crashed. One bit of `revoked` flipped at one of them, and it started with
the two that had been down. The token saved a note. So it did with a backup copied over the folder, and a bit of `handovers` revived a replaced key's tokens.

**Cause.** A node counted its own lists if it voted, but those files lie outside the store and its write counter. And it counted any peer's answer, even from an empty or a restored disk.

**Fix.** Lists count only if a store that is current vouches for them. (`node/serve/doubt.go`)

- The store counts what the two files hold, and a revocation is saved only once that count is. A file that is damaged or holds less, or a bad store, puts the node in doubt.
  The store keeps the doubt until the node has learnt the lists again and saved them, so a second restart changes nothing.
- A node in doubt, or one that is not sure yet and has replicas but no current one, answers under a topic of its own. Peers take its entries, and do not count it.
- A node that has heard all the other operators serves even if they are in doubt, since nobody is left to ask. A recovery from three lost disks needs that.

**Wrong guess.** That a peer which cannot vote does no harm by being counted. With one disk restored and rebooted, a revoked token saved 9 notes just as a third voter returned.

**Tests.** `TestLostRevocationsVouchForNothing`, `TestLostHandoversVouchForNothing` and `TestARebootedBackupVouchesForNoRevocations`. `TestNodesInDoubtServeOnceTheyHaveHeardAll` guards the way out.

**Cost.** A revocation waits for one more fsync. An operator in doubt is no part of the majority that a starting node needs before it serves, as if it had lost its disk.
So with two in doubt and a third down, a node that starts waits for the third.

**What the fix broke.** `TestANodeThatWasDownThroughAHandoverVotesWithTheNewHolder` hung in 5 of 24 runs. Its new holder voted before it had the lists, stopped, and was in doubt at its next start.
The first answer was to let the test wait for them, which only hid the fault. The node's first questions had been lost, and it asked again only after their timeout.
It now asks whenever another operator comes in touch, which is when its catch-up begins. The test is as it was, and passed 96 of 96 runs.
Nothing orders the two, so very long lists can still come after the first vote. `node ready` waits for both.

**Left as it was.**

- A node that is added beside siblings of `04f6aac` is in doubt, and those cannot tell it that their lists are whole. So it serves nobody until three other operators answer, where `2215f96` served with two. Trusting such a sibling would bring the bug back. `shards/node-added-beside-old-siblings-serves-nobody.sh` in knownbugs shows it.
- `seat sign` and `token serve` still take an answer from a majority of lists of which some are in doubt. After two lost disks and a lost operator, a handover is the only way back.
- An earlier release keeps no counts. A file that went missing or was put back before this release first opened the folder goes unnoticed, though damage does not.
  In `knownbugs/cases/operator/list-lost-before-an-upgrade-revives-a-token.sh`, which is expected to fail, the token then saves a note.
- The other files beside the store end no token. A wrong `placement` moves shards, and epochs guard those.
