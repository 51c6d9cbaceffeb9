# Eras: epochs across a restore

**Problem.** Restored disks go on in lower epochs than they had in the history that they abandoned. [A left-out disk](left-out-copies.md) still knows those, and its first message
[outranked the living with them](bugs/left-out-disk-outranks-its-peers.md). The sender cannot hold its tongue, since it speaks before it has heard of any mark.

**Chosen.** Epochs compare only within an era: the date of the shard's last resumption that a mark has followed. Every message about a shard names its sender's.

- A message of an earlier era is not read. Its sender is told the later one.
- A copy that hears of a later era takes it. If it was left out, it first lowers the other operators' epochs to the teller's, and drops its stop mark.
- So does a bad copy, which may have learnt them from a left-out one. It counts as a lost disk already. A frozen source does not, since its heir needs what it has recorded.

Nothing changes before the mark, or for a mark that no resumption came before. A left-out copy already counted as a lost disk, so its forgetting uses up nothing more.

Three other things carried an abandoned life. The random restores of the simulator, or reading, found each.

| Carrier | Rule |
| --- | --- |
| A `Held` has its signer's epochs, and is about no one shard | A replica signs for no peer whose verdict it awaits. |
| A poll of revocations kept the highest epochs, so the returning node never got a majority | Its tally is of the latest era. |
| A `Stale` turned all replicas bad that had resumed on `--disk-is-current` | It spares one that votes after a resumption in this process, once a mark has followed. |

## Options

| Option | Why not |
| --- | --- |
| Believe no epoch from a copy that is from before the mark, as first sketched | The receiver cannot tell: the copy saves the mark from the first envelope. An empty disk passes the epochs on, and is from before nothing. And a copy that only missed a mark may be the one that recalls a later life. |
| Each voter leaps far at a mark | A voter cannot leap without its peers, and the abandoned history may have marks too. |
| A handshake for each peer and shard | It costs every start a round trip, for good. |
| The era as part of the epoch | Epochs are in stored proofs, and in the names of lanes. |

## Who was away

A copy was away if a peer's first envelope had the mark. Two that came back together had met before either knew it, so [the second took itself for a witness](bugs/second-left-out-disk-passes-for-a-witness.md).
A process now passes on which mark it has missed.

The first version did so only in envelopes. It passed 1,000 random restores, and failed on real processes: a question about revocations also brings the mark, and leaves before any envelope.

Passing on every mark that any first envelope had would be simpler. But then one restart in the middle of a merge would leave out every replica that has yet to hear its date.

## Cost

No byte on messages or envelopes before the first mark. After a recovery, eight on each message about a shard, and one on each envelope, or six from a process that missed it.
An empty replica's first question is then ignored, which costs it a round trip.

## Left

A disk that comes back after the others have resumed, and before their mark, still outranks them. That is right, since it has writes that nobody has given up yet.
