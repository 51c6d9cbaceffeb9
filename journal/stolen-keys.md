# What a stolen desk key can still sign

## The problem

A recovery replaces who may act for a desk, but every generation keeps the address's key, since notes are encrypted to it. So whatever
only that key signed, a thief could sign too. Scripts on real processes showed three places:

- The thief's messages reached a wallet in the desk's name. And since the new key's direct notes looked the same, nobody could credit those either.
- A founder's stolen key signed a directory that wallets believed.
- A desk could join with no recovery key, as all those of `dev up` did. Its thief could then name one, and keep the desk.

## Every signature names its generation

A replacement key signs twice: as the address, and as its signer. Whoever relies on a signature asks a majority whether that signer acts for the desk now.

| option | verdict |
| --- | --- |
| Operators refuse a replaced key's notes | They cannot see who sends a direct note, and should not. |
| The signer signs in place of the address, and the note carries the custody | 194 bytes and three checks. It proves no more, since a thief can make a custody with a recovery key of its own, and only the chain knows which is right. |
| **A countersignature, and one question** | Chosen. It costs 100 bytes, on a recovered desk's direct notes alone. Other notes keep their bytes. |

A wallet asks about every sender of a direct note, once for each page of its mailbox, since it has no list of desks. A desk asks only about its treasury's desks
and the senders that it lists: a read from a majority for each of two million wallets would double the cost of an order.

The page loads the directory before it has a token, so the node that serves it asks. A directory falls when too few of its keys remain, even if it was signed before
the theft. Remembering that it once held would keep a thief's too. While a signer's shard has no majority its signature counts, since the page would otherwise lose its decimals in every outage.

## Joining needs a recovery key

The client refuses to begin a desk's chain without one. `account join` and `dev up` make it unasked. The nodes do not refuse such a transition: an earlier
release's state folder may hold one that is signed and in doubt, and a writer that breaks the rule harms only itself.

## What has no fix

- **A desk of an earlier release with no recovery key,** until its owner names one. Owner and thief hold the same secret and nothing else, so no rule can tell them apart. The other desks can remove it.
  The same holds for a key that is stolen before it joins.
- **A direct note that waited through a recovery.** A note's time is its sender's word, so it looks like a thief's. Its memo is kept, and the reason names the desk.
- **A message that was in doubt at a recovery.** The new key seals other bytes, so only the state folder that holds the first can send it again.
  A bound id has no record, so each generation binds with its own signer. One of the first key is sealed as that key did, and one of a generation in between is rejected.
- **A wallet that credits anyone** asks only about messages. A deposit would otherwise cost it a fourth call, and wait for its sender's shard.
- **A desk of another treasury, which the receiving desk does not list,** is not asked about.
