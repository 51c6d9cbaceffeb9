# Telling readers, in place of asking

## The problem

With all operators 25 ms apart, a calm purchase took 196 ms, and 274 at the p99. Each fetch of a follower began with a survey, and so did each wallet's wait for its verdict, once that had arrived.
Clients paused for up to 40, 50 and 80 ms whatever the load. And an operator that was cut off from its peers held a waiting fetch for 5 s.

A throwaway build logged, each second, every node's messages and their time by kind, and every slow fetch, slow commit and move of a client. Unless a line says otherwise, the runs had five nodes of 2 cores, and one run each on a shared machine.

## News

A replica that has stored a batch tells the peers that listen. [The protocol](../docs/internals/protocol.md#notes) has the rules.

| question | option | verdict |
| --- | --- | --- |
| Who tells? | The writer, once it has its receipts | One message in place of four, but half a round trip later. |
| | **Every holder** | The reader knows when the writer does. |
| How do old lives not count? | The epochs of each run's shard, as in a `Held` | Up to 45 bytes a run, to each listener. |
| | **A digest of positions and epochs** | 32 bytes a batch. Replicas that know different epochs match nothing, and survey, which merges them. |
| Who is told? | Every peer | Twelve more frames for a batch on a quiet network, also for mail that nobody waits for. |
| | **Nodes that have had a waiting reader within 10 s** | One bit in the envelope. |
| How is a lost `Append` found? | A survey every 250 ms that nobody waits for, as in the prototype | It is polling again, and a broken link would cost each purchase that long. |
| | **Three peers tell of a batch that this node lacks** | That is just what a survey would have found. Followers then survey for a second. |

Only the chosen options were built. A follower's fetch no longer includes all that a majority held when it was asked. That was never promised past a pass's first fetch. One test relied on it by its timing: see [the replaced tests](replaced/news.md).

With three operators up at 10,000 payments a second, a node answered about 8,500 surveys a second before, with real clients, and about 3,000 after. Those are wallets' polls and collections.

## Pauses that follow the load

A follower's pauses exist to make transitions larger, which only a busy node needs. Nodes already ask for a spacing of 4 to 20 ms by how busy they are, so the pauses now fall with its square.
Shorter pauses make nodes busier, and the two settle. At 1,500 a second they did so with a third of the cores in use. From half, the pauses are as before, but for a desk's between fetches, which is 30 ms and was 50.

| `wallets-two-lost` at 1,500 a second, no faults, 25 ms apart; real clients, 10,000 wallets, 15 s | p50 | p99 |
| --- | --- | --- |
| Before, as measured for the design | 196 | 274 |
| The prototype: shorter pauses alone; news alone | 180; 185 | 241; 263 |
| Both, as built | 154 | 217 |

**What is left.** An ack took 35 ms, of which 25 are distance. A purchase is four such trips, so 140 ms, and the pauses add 14. The rest is the nodes' ticks and fsyncs, and the emulated line.
Giving a committed output at its arrival would save about 15 ms, and was left out: readers get only what a majority's mailboxes hold.

## Readers at an operator that cannot serve them

A cut-off node answers pings, so only it can tell. It now looks at the shards with waiting readers every 100 ms, probes quiet peers, and declines those readers by the same test as it does writes.
A wallet's payment with its teller's operator cut off took at most 829 ms, over the five operators in turn. It took over 5 s before.

The quicker test for a frozen peer, of 250 ms, was not used. With three operators up, any stall of one would then send all followers to the front of their mailboxes at another.

## Why a freeze cost a second

Most followers had their first page elsewhere 170 to 280 ms after a freeze. But in two runs, three tellers took 732, 746 and 776 ms, and no node had held their fetches.
A reader that has once had a page of 1 MiB opens connections of its own for backlogs, and kept to them for good. Those have a patience of 600 ms and no spare: 300 ms until a ping, 400 for its answer, and then a dial.
A later trace showed a teller on such connections from the payouts before the clock. That those three were is inferred from the times. A reader now uses them only while it is behind.

At 15,000 a second with the thin load, the freeze's second had a purchases' p99 of 1,287 ms before, and 359 and 400 in two runs after. With real clients at 10,000, whole, it had **529, which misses 500.**
The slowest followers now take about 400 ms. By reading, they wait for the frozen owner's last commit, which the others finish only after 250 ms of silence and a tick.

**A wrong guess** was that a pull from the frozen node held its slot for a second. No trace showed one.
