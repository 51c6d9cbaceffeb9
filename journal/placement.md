# Placement and routing within an operator

An operator spreads 1,024 shards over 1 to 200 nodes, with no master, and changes that number while it serves.
[earlier-runs.md](earlier-runs.md#many-nodes) has later runs and their hardware, [scale.md](scale.md) what 1,000 nodes cost,
and [catch-up.md](catch-up.md) the planned move and its bugs. An option marked "argued" was not built.

## Which node holds a shard

| option | state | for and against |
| --- | --- | --- |
| Rendezvous hashing, with a cap of 9/8 of the mean | **built** (`3f151cd`) | A pure function of the live numbers, so nodes agree without talking. |
| A ring with virtual nodes | argued | It needs the same cap to be even, and is more code. Its faster look-up is no gain, because the answer is a table that changes only with the members. |
| Shard modulo nodes | argued | Even, but adding one node moves nearly every shard. |
| The cap counts gossiped traffic, not shards | argued | It alone parts two busy desks. But all five operators would move the busiest shards at the same moment, at their busiest, and again whenever the busy desk changes. |

What `placement.Spread` gives for 1,024 shards:

| nodes | shards a node | moved by adding one (the least for an even share) | moved by doubling (512) |
| --- | --- | --- | --- |
| 2 | 504 to 520 | 336 (341) | 516 |
| 4 | 249 to 267 | 209 (204) | 504 |
| 8 | 119 to 136 | 117 (113) | 509 |
| 16 | 49 to 72 | 58 (60) | 539 |
| 50 | 13 to 24 | 33 (20) | 525 |
| 200 | 1 to 6 | 10 (5) | 571 |

[Placing by load](placement-by-load.md) was built later, on top of this. Before that, two busy desks could share a node. We even out the load by moving connections instead (below), which copies no data and stalls nobody.
That can only offset as much work as the connections are.

## The same hash at every operator

**Built:** the hash leaves the operator out, and an added node takes the smallest free number (`a38cc67`). Operators of equal size then
put the same shards on the same numbers, so a node replicates to four peers, and a round is one frame to each.
Reusing numbers [lost notes](bugs/added-node-gets-a-used-index.md), so an added node now draws its own, and only the first nodes place alike.

**Argued:** a hash salted by operator. A node's shards would meet up to 4 x 200 peers, and each round would be cut into that many frames.
In return, losing the same number at three operators would stop few shards, where now it stops all of that node's.

## How a call reaches its node

| option | state | for and against |
| --- | --- | --- |
| Clients dial only seeds, which forward | built, until `4a6d374` | No client logic. Seeds carry every socket and every desk's pages, and an added node takes no client until the network file is handed out again. |
| The client fetches the placement, and dials each holder | argued | A wallet that pays many desks would hold a socket for each of their nodes, and the busiest desk's node would hold every wallet's. |
| Any node forwards, and redirects a connection that would be better elsewhere | **built** (`750aa1e`) | The client still has one socket for an operator, and no table. A redirect is only advice, so a node behind a firewall costs one failed dial. |

A connection on which one key makes most calls goes to that key's node. All others are shared out between pairs of siblings: by number
while the node is quiet, and by CPU once it uses half a core. So a node with a busy desk sheds its wallets.

With four one-core nodes an operator and one seed, on `peak.json`'s traffic (one 8 s run each, at `3d4e9ed`):

| clients | ack p99 at 10,000/s, at 20,000/s | a node's CPU at 20,000/s | CPU a note |
| --- | --- | --- | --- |
| never offer to be redirected | 33, 48 ms | 51 to 82% | 632 µs |
| follow redirects | 29, 37 ms | 58 to 76% | 680 µs |

Redirects even out the load and cost 8% more CPU, probably because more nodes forward smaller batches.

A client offers to be redirected with a `Ping` that has a reserved id. A new kind of request was simpler, but a node of the first release
closes the connection on one.

## A forwarded write whose node dies

At first the forwarder said nothing, because it could not decline what might have been admitted. The client saw a node that answered its
pings, and waited six times its usual pace, doubled for each attempt. With 250 nodes short of CPU, single notes took 28 s, and the checker
reported a stall in at least 2 runs of 12. Now the forwarder answers "in doubt" as soon as the sibling's link fails, or after 10 s, and drops any later answer.

## News of a move

A move leaves its shard unserved at that operator until the views catch up. Plans ran every 200 ms and news went by gossip, so when all
operators moved one shard at once, it stalled for 0.8 to 2.4 s at a light load. Plans now run every 20 ms while shards move, and news goes
straight to the first 16 siblings. With all five doubling and halving together at 40,000 notes/s, the longest stall was 1.0 s.

## One mailbox over several shards

**Not built.** A mailbox and its chain live in one shard, so a transition checks and spends its notes on one disk in one round. Spreading
the mailbox would make consuming a commit across shards, or would leave the spent set, and so most of the work, where it is.

That leaves one node as the ceiling for a desk. One desk took 40,000 direct notes/s at an ack p99 of 35 ms. At 60,000 it missed, with the
desk's own machine nearly full and the nodes at under 2 cores of 8. A network at 400,000 notes/s needs 100,000 for its busiest desk, and we had
too few machines to find out whether a shard takes that. So the choice is tested only to that floor.
