# Lanes and terms, with no election

## The problem

Acknowledgments should stay under 50 ms at the 99th percentile while two of five operators fail. A log with an elected leader stops
until a timer notices that the leader is gone. The longest stall when one of five servers is lost, measured with `peers/`:

| system | stall |
| --- | --- |
| NATS JetStream 2.15, fsync before the ack | 4.3 to 5.7 s |
| the same with no fsync | 4.2 to 7.3 s |
| etcd 3.5 | 1.1 to 2.2 s |

The choices in the next two tables were argued, not benchmarked: none of the rejected options was built.

## Options

| option | failover | why not, or why |
| --- | --- | --- |
| Raft for each shard | An election timeout, and then an election | A timeout short enough for the goal would fire on ordinary pauses. It also orders notes, which need no order, and each of 1,024 groups needs a live leader. |
| The desk collects votes itself | None | Two processes with one key can split the votes two to two while an operator is down, and the chain is stuck. With terms of its own, a hostile desk could fork alone. |
| **Lanes for notes, terms for chains** | The client's hedge, and for a chain one more round trip | Each operator appends notes to a log that only it writes. The replica that a writer turns to opens a Paxos term. |

The client is the failure detector, so its [hedging](hedging.md) sets the stall. The price is that a note can sit in two lanes, and that a fetch must ask a majority.

## Decisions within that

| decision | instead of | gain | cost |
| --- | --- | --- | --- |
| All mail that rests on the disk waits for the round's fsync. | Streaming a lane while the admitting node syncs | No peer ever holds an entry that its writer can forget in a crash. So a lane is named (operator, epoch), survives restarts, and needs no retiring. | Two syncs in sequence before a receipt: the admitting node's, and then its peers'. |
| Lanes are never retired. | A new lane at each start, and a handshake of all five to retire it | No handshake, and no race between it and an entry in flight. | A shard gains a lane for each catch-up or move, and a reboot is a catch-up. [Below](#old-lanes) is what that costs. |
| Consumed runs are gaps. | Tombstones with ids and stamps | A consumed run leaves nothing in its lane, and repair skips any number at once. | A replica believes a peer's gap. It learns the spent ids from the chain. |
| One signature for each round, over a Merkle tree. | One for each batch, vote and root | Signing does not grow with the load, and verifiers cache the round. | Each attestation carries a path. |
| One message, `ChainState`, with one merge rule. | Separate code for promises, repair and catch-up | A tail is only replaced by a higher one, which is safe at any time. The rare paths run the code that the common one tests. | Merged entries skip the check of their notes. |
| No operator forwards chain writes to another. | Forwarding to the term's owner | An attempt is answered by the operator that got it, and no write waits on an owner that has died. | The writer must stay with one operator. Rivals at two operators duel, and back off. |

[trust.md](../docs/promises.md#one-lying-operator) lists what a lying operator can do with what its peers believe.

## Old lanes

Every survey used to list all of a shard's lanes, and every fetch surveys four peers. The guess was that this would stay small. In the simulator, with one
shard whose five operators each rebooted and then admitted a note, it did not. CPU time is the whole simulator's, oracle included, on a busy machine.

| reboots of each operator | lanes | peer bytes for one fetch | CPU for one fetch | idle CPU, a second, node and shard |
| ---: | ---: | --- | --- | --- |
| 0 | 5 | 264, now 144 | 61 µs, now 38 | 6 µs, now 5 |
| 20 | 105 | 7,664, now 384 | 375 µs, now 67 | 28 µs, now 10 |
| 100 | 505 | 36,472, now 384 | 2,199 µs, now 89 | 351 µs, now 18 |

At 1,024 shards, 351 µs is a third of a core. The count of messages never grew: eight for a fetch, and none when idle.

| option | verdict |
| --- | --- |
| Retire a lane once all five refuse appends and hold the same length | It needs a handshake and a stored floor, and stops while any operator is away. A lane with one unconsumed note could never go. Not built. |
| Send a hash of the old lanes | A node of the first release would take it for a lane, or reject a new message. Not built. |
| **List only the lanes in which the receiver may differ** (`4d8c723`) | Nothing is deleted, so no entry in flight can race with it. A peer's lengths only grow within its epoch, and a new epoch voids what it told. |

What is left grows with the lanes: a key and about 250 bytes of memory each (counted from the structures, not measured), and a question from a wiped replica.

## What the simulator found

| commit | bug |
| --- | --- |
| `58cdefd` | A late copy of a consumed note was not deleted if its chain was not in memory, or if a restart cut off the sweep. |
| `82b6510` | A shard that left a node and came back numbered its arrivals afresh, so a fetch's cursor skipped notes. |
