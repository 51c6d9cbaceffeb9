# Revocations live in the store

## The problem

Revocations and handovers were files beside the store, with quorum rules of their own: counts of what each file held, a state of doubt,
three kinds of question, and a list of the nodes that had to confirm. Six bugs had each added a rule, and three ways to revive a token were left:

- A node that held no shards, and had been down, spoke for its operator. A revoked token then saved 8 notes of 8.
- A file that was lost under a release that kept no counts went unnoticed.
- `seat sign` took the answer of operators that had lost their lists.

The cause was one: those rules tried to work out again what the protocol already knows, namely which disks have forgotten nothing.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| One chain, as for a treasury's members | It lives in one shard. A starting node could serve nobody while that shard lacks a majority, though its own shards have one. After a joint power cut one dead node would stop the whole network, and not its shards alone. A node also needs the handovers before it can trust the chain's voters. And nothing needs an order: revocations only add up, and handovers carry their own numbers. |
| A copy of every revocation in every shard's feed | Safe by the existing rules, at 1,024 times the bytes. |
| Every link carries the whole list ahead of its mail, as it does handovers | Up to 26 MB for each connection. |
| **One list in each node's store, and only voters count** | Chosen. A write needs a majority in every shard, so a read needs one in any single shard. |

`internal/protocol/access` has the three rules. The only change to catching up is that a last page names the digest of its sender's list,
and a replica that lacks that list drops the page and fetches the list. So lost disks, moves, takeovers and recoveries need no rule of their own.
Answers carry epochs, as votes do. The old rules had none, so a node that had been replaced without knowing it could confirm a revocation.

Handovers already went ahead of the mail, and only had to move into the store. The file `handovers` stays as a copy for commands.

## Disks of earlier releases

The first start moves the file `revoked` into the store. `871c664` counted its entries, so its file can be proved whole. For a file that
falls short, and any disk of an earlier release, the fact was never recorded: a network that never revoked anything looks exactly like one in which the only
running holder lost its file. Such a disk starts unproven, as after a power cut. So that upgrade needs all five operators, or the administrators' `--disk-is-current`.
Serving with three would have been a guess.

A file that was lost under an earlier release, before `871c664` first counted it, still looks whole. Its peers will have refilled it if any of them ran beside it.

## Rival drafts of a handover

A chain would also have ordered these, so that two drafts could not get two signatures each and wait for an operator that is gone. But a client verifies a handover from its
file alone, so the signatures must count wherever they are shown, and the absent operator could still add the third to either. Only a new form of handover, certified by voters, would end that.
Having `seat sign` refuse while a rival has two signatures was rejected too: any two operators could then veto every handover. So that stall remains, and one draft must be agreed before anyone signs.

## A node that nobody told

Revocations were offered only to one contact at each other operator, and to live siblings. A node that was nobody's contact, and was cut from both its sibling and the issuer,
was never told. It saved 52 to 65 notes for the token in each of three runs. Now a node also offers them to the other holders of its shards. A node needs those to save any note,
and has links to them already. The same cuts then saved none (one run).

## What remains

- A node that is already serving hears of a revocation from its neighbours. One that was cut off can take the token's notes until the next offer, at most 2 s after its links return.
- `token serve` stops once a majority turns its token away. If no operator within its reach knows of the revocation, it goes on making tokens, which no node that may serve accepts.
- A voter confirms, and a node that is catching up does not. So during an outage `token revoke` counts fewer operators than have the entry, and must be repeated.
