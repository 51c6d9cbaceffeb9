# A durable counter asks first

**Problem.** A node whose [durable counter](reboots.md#a-durable-counter) matched voted at once. A snapshot of a whole machine takes the counter too, so one such restore could lose
notes while four healthy peers stood by. A review showed that on real processes. Yet the counter is what lets three operators resume after a power cut of all.

These were argued, and only the last was built.

| option | verdict |
| --- | --- |
| Make the counter the default | It would often lie on the machine's own disk. A wait is better than a loss, so the operator must state that its volume is never restored. |
| After a reboot, start as `--disk-is-current` does | That claims an epoch first, which contests a node that has inherited the shard. It is a break, and the heir stops voting. |
| Ask, and vote if nobody objects | Peers save a stamp only every 10 s, and three may never have seen the later one. |
| **Keep the epoch and ask. Catch up if three vote, and otherwise vote after 2 s, with an alert** | Chosen. |

## What the rule needed

- **The withholding is saved.** Otherwise a restart within those 2 s would launder the disk. For the same reason, the file that tells a restart from a reboot is written only after the first round.
- **The disk keeps its id.** With a new one, and the old epoch, peers could not recognise an image from before this reboot.
- **A catch-up can lose its voters,** and has left its old epoch by then. It finishes with a bare majority. The plan was to count any peer that is not bad, as `--disk-is-current` does.
  That loses a note with no counter restored: a sibling replaces the node in mid-leap, and the one peer in reach that recorded this is put back to an old disk.
  So the leaps count only peers that are current or counted. `TestACountedReplicaDoesNotLeapOnARestoredDisksWord` shows it.
- **To keep asking took no code.** Every envelope shows the stamp of the start, and repair visits each peer every second.
- **`status` promised too much.** It counted the counter of an operator that was catching up, or had a node down. It now counts those that vote in every shard.

## What it costs

A reboot among fewer than three other voters now pauses that node for 2 s, and raises `DisksMayBeOld`. Among three, it takes a catch-up, as it does without the counter.

`hosts --durable-counters --rate 100` cuts the power of all ten hosts three times. These are the seconds from the boot until every shard has a majority and a note is saved. The limit is 5.
All fifteen nodes and the load shared four cores with the other work named.

| beside | three operators | four, less a node | a fourth, beside a restored one |
| --- | ---: | ---: | ---: |
| the long plan | 2.8 | 3.9 | 3.8 |
| that, compilers and seeds | 5.6 | 7.4 | 9.9 |
| the same | 5.2 | 5.3 | 6.0 |
| compilers and seeds | 6.5 | 4.7 | 3.0 |

So the three crowded runs failed, and lost nothing. One of them also left nine writes in doubt that an outage should refuse, as slow machines are known to.

## What remains

- A counter that is restored with its data still votes, if fewer than three others vote and none that answers knows better. It is found out when such a peer returns,
  unless it has restarted past that peer's stamp by then.
- Three operators of which one has a dead node hold only two copies of that node's shards. A note may be on the dead node and the two absent operators, so those shards need a fourth.
- No known wait after a power cut ends for nodes without the counter, since the rule never applies to them.

Three more runs of that plan, on four cores with little else on them, passed every check. Writes resumed 2.7 to 3.2 s after each of their nine boots.
