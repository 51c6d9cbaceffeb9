# One version at a time

**Problem.** Two releases spoke the same versions, so new meaning went into trailing bytes, second requests and guesses about older peers.
Three known issues were stalls beside older nodes, and one more was an old program that lost money beside a new one.

**Rule.** A node talks only to its own version, of clients and of peers. Gossip has no hello, so the version is part of its key. Each of the four released
programs was run against new nodes, and the new program against each of them: every call ends at once, with the side to upgrade in its message.
Nodes of the first two releases name no next step, so the new client adds it. The reason is `Invalid`, since the old commands add advice about keys and tokens to `Denied`.

**What went.** The guessed stance of an older operator, `AskStance` and the second question to each sibling, `may-restart`'s own judgement for an older node,
the number in a sibling's answer to a newcomer, and the ping that stood for an older sibling's greeting. One deletion was wrong: a connection with many notes and no grant
counts as queued not only at an old node, and a test showed that.

## The order of an upgrade

| Option | Result |
| --- | --- |
| One operator at a time, each waiting for `node ready` | The first never becomes ready. After three clean stops no side has a majority, until the last has followed. This was the hang. |
| The same, killing the nodes | From the fourth release, writes resume with the third operator. From the others they no longer do, since [their disks start unproven](revocations.md). So it would be a second procedure for one release. |
| Let a new node vote by its write counter, and leave its old mark unspent | Not built, since [it loses notes](bugs/clean-stop-hangs-an-old-upgrade.md) when one operator rolls back to a snapshot of its clean stop. That is how people undo an upgrade. |
| Spend the mark in the old protocols | Not built: two more protocols, kept only for old programs. |
| All five restart at an agreed time, in any order and by any stop | Chosen. No step waits for another operator's, so there is nothing to hang on. |

`promisecheck/upgrade` restarts the operators over 10 s, under load, with three nodes each. Writes paused for 7.1, 7.0, 7.1 and 8.2 s from the four releases, oldest first, and in a second run for 7.1, 7.1, 7.5 and 8.1 s.
Every check passed in the second, and in one run from the third release with `--sigkill --kills 2`. In the first, a statement had a new word for a payment that was passed on,
and a wallet of the first release needed two payments.

**What remains.** Writes wait for the last operator. `node status` names it, and `--disk-is-current` lets three go on without it, which was run from the second and fourth releases.
The pause was measured with about 20,000 payments on disk. An unproven start reads its peers' feeds, and its time on a large store was not measured.

## A retired node's index

Releases before the fourth gave a retired node's index to the next node. If the retired machine booted during a recovery, its empty store answered for that index.

The plan was for peers to name disks, and not indexes. It cannot work for this data. Those releases' peers saved only the first disk that they met under an index,
and a disk draws a new id after each reboot. A recovery must also accept a restored or an empty disk under a known index, since that is what it is for.
The one fact that was recorded is on the retired disk: it has the file `retiring`, and no replica. So such a disk now ends its node before that speaks to anyone.
With the third release's real nodes, 14 of 20 saved notes survived a recovery before, and all 20 after, in one run each.

**What remains.** A retired machine whose data was deleted looks like a lost disk, and counts as one.
