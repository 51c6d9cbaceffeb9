# Catching up

## The problem

A replica that lost or rolled back its disk has forgotten its promises, votes and notes. If it votes at once, two majorities need no
longer share anyone who remembers. It has to get back all that it may have vouched for, void its replies that are still in flight, and not
slow the live traffic. The choices below were argued, and measured only where figures are given; the simulator checks their safety.

## Finding what was missed

| option | verdict |
| --- | --- |
| Copy a snapshot of the shard | It costs what is stored, even after a reboot that lost nothing. |
| Compare every chain with a peer's | It costs a summary for each of millions of idle chains. |
| **Read each peer's feed of changes to its end** | A feed lists each chain and account once, at its last change, and the reader saves its place. A rolled-back disk has a rolled-back place, and an empty one starts from the front. |

Current replicas repair each other with the same feeds, so catching up adds only the rule for when to stop. The cost is a moved key
when a chain changes after a peer has read it.

A feed is named by its replica's epoch, and at first a new epoch had the peers read it all again: with 3,000 chains, 12,000 summaries after one
reboot and 60,000 after five. Now a disk notes where its feed stood as each epoch ended, and both figures are 0.

Simply keeping the places would be unsafe, since a reboot cannot be told from a restore. A reader may be past the restored head, so it goes back to that head.
And a reader that stopped midway may have missed a chain that had moved to the end and is now back in its old place. So only a mark from the feed's end outlasts
its epoch. A bit in the mark says so, which a node of the first release takes for an unknown epoch.

## Naming a new life

Replies carry the epochs that their sender knows, and one from an older life does not count. Two processes must never share an epoch.

The first plan was a plain counter, with peers recording which process claimed each number. But epochs spread on every message. One could reach a
peer in a third replica's vector before the claim did. The peer would know the number and not its claimant, and refuse the claim. The claimant
would take the next number, and could lose the same race without end.

So an epoch is a 32-bit count and 32 random bits. Merging is a maximum, the higher of two rivals wins, and there is no claim to record. Two rivals
draw the same epoch with a chance of 2⁻³².

## Late messages from a lost disk

A disk claims an epoch and is wiped. Its successor catches up in a lower one, and then the claim arrives and makes it bad. If two other operators
have lost disks by then, the shard stops for good.

| option | verdict |
| --- | --- |
| Count an outranked replica as unproven | Unsafe: it cannot tell a dead claim from a successor that has voted. |
| Ignore old messages | A peer may have stored the claim, and tell of it a day later. |
| Put the time into the epoch | It fails with a wrong clock, which is likeliest after a reboot. |
| One leap, once enough peers have the claim | The lost disk may have made the same leap unheard. The break "one leap is enough" shows it. |
| **Two leaps** | The lost disk is at most one leap past what enough peers know. No message or stored record changes, and safety does not rest on it. |

The first version read the feeds to their end before each leap. A reboot of 1,024 shards then took 7.1 simulated seconds instead of 2.5, at 30 ms an fsync.
A question that reads nothing is enough.

A ticket from a lost disk could likewise freeze a healthy source at any later time. Here ignoring old messages does work, since only the source acts on one.

## A second first disk

`node init` refuses to run twice, and asks the operators for signs of use. With its mark lost and nobody answering, it sees just what the
first founder sees, and makes a disk. That was thought to need two more failures to do harm. It needed none: the disk has its predecessor's
epoch, so it wrote its lane from place 1 again, and the peers signed for places that they already held. With all five running, 32 of 32
notes acknowledged through it were lost, also when sent 5 s after its start.

| option | verdict |
| --- | --- |
| Ask for a flag if some operators do not answer | Every founding would need it, so it would be in the script that rebuilds the machine. |
| Vote only once all five agree that the network is new | Safe, but three operators could no longer begin. |
| Ask the peers whether they ever stored anything | It does not help when nobody answers. |
| **Each node keeps the id of every first disk that it meets** | A second one is told `Stale` and catches up. First disks have even ids, so no message changes. |

What is left cannot be told from a founding: the second disk, and two operators that never met the first, cut off from those that did.

The first version (`86995a5`) kept only even ids, by node. That missed the first disks of earlier builds, so now a node keeps whichever disk it meets first.
It also missed an operator that is rebuilt with a larger `--nodes`: nobody has met the new number, and real nodes lost acknowledged notes through it.
So did a founding with no fault at all, if an operator gave its two nodes unequal counts: 8, 14 and 12 of 48 in three runs, and none since.

| option | verdict |
| --- | --- |
| Put the count of first nodes into the id | It says nothing of earlier builds' disks. |
| Note which disk speaks in epoch 1, for each shard | A check on every run of every `Append`. |
| Tell a second voter in a shard `Stale` | It may be an heir, of a move that this node slept through. |
| **On meeting a second voter, raise the epoch to 2** | An heir has that epoch or a later one, so only a false disk is outranked. |

## A repair that stopped the network

If three operators had skipped `node init`, the runbook had them delete their data and run it. But their empty disks had claimed epochs, which the other two had
recorded. The new first disks were outranked in each shard at its first message, so three were bad, and the shard stopped for good. Idle nodes exchange no such
messages, so the status showed five votes. The first notes could even be acknowledged.

In a network in use, the same takes three lost disks at once, which no promise covers. But the old repair could plant it: had the two
been down, the three would have served until one of them came back.

| option | verdict |
| --- | --- |
| Let a first disk outrank a claim | Unsafe: the claimant may have caught up and voted. |
| Claim no epoch until a catch-up could finish | Every catch-up would begin with one more poll, for the sake of a network that holds nothing. |
| Have `node run` leave the mark that `node init` refuses | The service cannot write to its configuration's folder. |
| **Found the network again, under a new name** | No old disk or message can touch it, and no mark has to be deleted. |

## Why a wiped node was slow

The worst return in a soak of 30 minutes took 195 s. That run left no trace, so its cause is inferred. Backoffs and duelling epochs were the first suspects,
and neither showed up. In a soak of 7 minutes, wipes at 68, 151, 298 and 412 s took 1.9, 4.2, 8.9 and 11.3 s. So the time grows with the network's age, and the
longer it is, the more of the next faults it includes. The simulator showed four causes:

| cause | change |
| --- | --- |
| Each reboot adds a lane to every shard, a wiped replica asks for each, and 64 questions were out at a time. A soak reboots all five about once a minute. | Up to 1,024 are out while pages are small (`17eddff`). |
| All lanes and chains tended to come from the peer that answered first, which serves about a page a round. | The prompt voters share them (`7f1706d`). |
| One window of feed questions served all peers, so a slow peer came to hold most of it. | Each has its own (`7f1706d`). |
| A page that waited over a second was asked for again, which made all wait longer. Some were served four times. | A long chain is asked for again only after three times its last wait (`de5a4b5`). |

Simulated seconds until the node votes, before and after, one run each. Notes keep arriving, so that every round syncs.

| case | 3 ms an fsync | 30 ms | 250 ms |
| --- | --- | --- | --- |
| wipe; 256 shards, after 8 reboots of all five | 1.66, 0.56 | 13.4, 2.2 | 111, 16 |
| wipe; 48 chains of 640 transitions | 0.72, 0.46 | 5.4, 3.9 | 29, 23 |
| wipe; one mailbox of 7,500 runs | 0.26, 0.30 | 2.1, 1.8 | 34, 12 |
| wipe; 1,024 shards, 3,000 short chains | 1.06, 0.68 | 8.5, 4.3 | 55, 37 |
| reboot of one, the same shards | 0.26, 0.24 | 2.7, 1.7 | 23, 15 |
| reboot of all five | 0.78, 0.36 | 1.9, 2.9 | 15, 21 |

One deep mailbox gains little, since each lane has one page in flight. A reboot of all five can be slower, because each leap voids the others' answers.

Real processes had eight cores that other work overloaded, and show much less:

| run | before | after |
| --- | --- | --- |
| Wipe after 20 reboots, at 2,000 notes/s; both versions at once | 5.6 s | 3.9 s |
| Wipe after 100 s with no reboot; both at once, without `17eddff` | 8.1 s | 9.0 s |
| Wipe with 1 million and with 1.5 million notes waiting; in turn, without the last two commits | 11.2 s; 20.4 s | 7.7 s; 22.4 s |
| Soak of 10 minutes; both at once, at a load average of up to 110: median and worst return | 11.0 s; 281 s | 9.1 s; 303 s |

Pages three times as large were tried for the deep mailbox, and were no faster: 15.0 s against 11.8 s. Either way the wiped node took in at most about 110 MB/s.

## Sharing the link

The first plan gave bulk data connections of its own. But the loop and the disk are shared whatever the sockets do. So a node has one link to each
peer, pages are pulled through a window, and a round does about 512 KiB of background work. The cost is that a vote can queue behind a page, and a
chain's page can be several MiB.

## Planned moves

A move could be a catch-up on the new node. But if three operators moved one shard at once, none would find three current peers. So the
source hands over its kind: the target saves a random ticket, and the source freezes for that ticket alone. A repeated handover cannot revive old state.

**A move onto an old disk.** A spare node that is restored holds no shard, so it talks to no peer, and nobody tells it that its disk is old. In one seed that news came
four seconds later, just after a shard had moved there. The node distrusted all its replicas, and the source was frozen for good. Another of the three operators was
catching up, so writes stopped. The seed needed a client's patience of 30 ms, but only for its timing.

Having every start greet its peers would only narrow the race, since the one peer that knows may be cut off. Instead the news now spares what this process has itself
copied, as it already spared a catch-up. That begins with the ticket, because the source may freeze at any time after it. A ticket from before the start is still distrusted.

## A rival that was the node's own past

In seed 75771 every node was up, and a shard had no voter for 10 s. We first blamed a move that a stop had cut short, and the trace shows otherwise. A node had saved
an epoch, its peers had recorded it, and its disk was wiped before it had gossiped it. So its peers outranked it with an epoch that its operator's table lacked.
It took that for a sibling's, and waited 10 s for gossip to name the sibling. The other four had rebooted, and needed its answer.

The wait has a use: a node that claims the shard back too soon outranks a sibling's good replica.

| option | verdict |
| --- | --- |
| Wait 2 s | Gossip repairs a lost packet only every 10 s, and 2 s without a voter is still an outage. |
| Put the node's number in the epoch | It takes bits from the 32 random ones that tell two images of one node apart. |
| The peers name who spoke in that epoch | They keep that only in memory, and in this seed all had rebooted. |
| **Ask the siblings** | Chosen. Each envelope already says in which shards its sender votes, so a probe is the whole question. |

The node claims once every sibling has answered, since it was outranked, that it does not vote there. At worst it outranks a sibling that is still catching up.
With this change alone on `b39d9fb`, the seed passes with no wait for voters. The scenario has all five voting within 2 s.

It still waits where it cannot tell. These waits stop a shard only if the others cannot vote without this operator:

- A node that has voted since its start has a whole disk, so its rival is real, and may have joined while it was paused.
- A node with no live sibling, or with a holder that is silent, has not heard from all.
- A source that froze for an heir gives it a holder's grace. It does not know which node has the ticket.

## What the simulator found

| commit | bug | fix |
| --- | --- | --- |
| `58cdefd` | A move claimed a fresh epoch that no peer recorded. The heir of a node that had been replaced could outrank the replacement, and vote without the notes that it had signed for. | The heir takes the very next epoch, which any catch-up outranks. |
| `58cdefd` | A disk that its administrator vouched for had the same unrecorded epoch. | It waits until a majority has the epoch. |
| `56b3376` | An heir that lost power, and that placement no longer wanted, was erased although its source was frozen. | An heir is announced before it is current. |
| `1f9783d` | Placement gossiped a leap that a power cut then undid, and it came back to outrank a whole disk. | A replica takes a leap only once it is durable. |
| `1f9783d` | A replaced node that was taken for the home again never learnt that it was outranked, while its shard was idle. | A peer prompts a home that is not the node that it last heard from. |
| `892373e` | A move went on after its source had lost its disk. Each ticket froze the source's catch-up, for ever. | A move that has frozen nothing ends when its source is not current. |
| seed 30545 | Placement could also gossip the claim of a start whose first round is not durable. If the node dies in that round, its next claim may lose to that one, and a whole disk becomes bad. | The planner announces only durable epochs. |
| `727f094` | A peer's late report of an old disk undid a catch-up that had finished. | That catch-up stands. |
| seed 20743 | New pins made every move wait for the earlier operators, also one that came from adding or retiring a node. They had no reason to make it, so it waited 10 s for each: a minute in the last of seven. The shard voted on its old node meanwhile. | Only a shard whose home the pins changed waits for its turn. |

## A lane that waited on one peer

In the independent check at `6c9fde4`, a new node lacked 2,418 runs of one shard for 70 s with all five up, until operator 0 restarted. Each lane picks one prompt peer
by its name, and asked that one for ever. Why that peer did not answer is not known: its logs show only that shards were being moved by load.
A scene with a peer that lives and sends no pages stands still in the same way. A lane now goes to the next peer after four questions, unless the first is sending other pages.
