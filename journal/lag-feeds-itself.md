# How a lag fed itself

## The problem

[At full size](real-day-whole.md) a lag of a few seconds became an overload, in which a survivor handled twice the packets. And with two operators lost, a receipt's p99 was over 300 ms even on idle machines.

## The count

`visits` was cut to 300 payments a second and 12 s, with two nodes an operator, in a network namespace. A sniffer put the datagrams together by visit.
To get a lag with no overload, one run had five times the distance between operators. A receipt then takes 130 ms, as it did at full size with two lost. Each figure is one run, and counts hardly vary.

| | datagrams a visit, at nodes that answer | key exchanges a visit | a receipt's p99, ms |
| --- | --- | --- | --- |
| All five | 6.9 | 1.01 | 37 |
| Two lost, before | 7.4 | 1.01 | 345 |
| Two lost, after | 7.4 | 1.01 | 77 |
| Two lost and the lag, before | 11.5 | 1.23 | 513 |
| Two lost and the lag, after | 7.7 | 1.02 | 387 |

With two lost, 0.4 of those datagrams are the stale asks that the frozen nodes answer when they wake.

| a visit, with all five up | datagrams in; out | how often |
| --- | --- | --- |
| A purchase | 3; 3 | 57% of visits |
| A collection or a poll whose page fits a datagram | 3; 2 | 23% |
| One with a larger page, or a read of its chain, or a clearing | 3 to 6; 3 to 11 | 20% |

Each has one key exchange. At full size about half have no pass, and cost a login's signature, and a token's if the node has not lately seen it. That share is from profiles. System calls, relays and allocations were not counted for each kind.

## The causes

- **A wallet has timed nothing, so it had the patience of a quiet network.** It pinged after 60 ms, and sent a second copy through another operator after 120. The grant that would have calmed it came only with the pong, and tells of queues but not of distance or of a slow turn.
  So once receipts took 60 ms, every visit cost two more packets, and from 120 ms a second key exchange and a note that all store twice. Now the answer to the ask says what is usual, in two bytes.
- **A wallet took its own slowness for a long line.** It waits twice its last visits' first step before it asks a second operator. Those visits had been made while the machines were full, so it gave a frozen operator up to 500 ms, and would have days later.
  It now counts only the time in which it saw no answer at its socket, and no visit to a door that tells of a lag.
- **Nodes passed visitors to their siblings.** A busy node sends a share of its senders to one that is less busy, four times a second, and that included sealed visits. Each then made a TLS handshake, for the last 100 ms of its life. This is from reading, and from 50 to 250 accepted connections a second at full size.

## Options that lost

| option | why not |
| --- | --- |
| A fixed first ping after 400 ms | A lost knock shows only by the ping, so 1% of loss would put the p99 there. |
| The greeting at once, with a grant | One more packet in every visit |
| Forgetting a long wait after 30 s | A phone on a long line would ask three operators in every visit. |

## What it costs

Nothing proves the door's figure, so it can hold a wallet for 0.9 s at most. A node that freezes during a lag is left that much later, and a wallet stays with an operator that alone is slow for up to 800 ms.
Visits over TCP and gateways tell nothing, and are as before.

## In an overload

`visits-surge` was cut to 8 desks and 36 s, with 12 s of 2,200 payments a second. Its three survivors shared one core with two programs that only burn it. One run each.

| | acknowledged | datagrams a visit | verdicts' p99, s | calm again |
| --- | --- | --- | --- | --- |
| Before | 87.7% | 16.7 | Never | 10 s after the surge |
| After | 99.997% | 8.8 | 1.2 | 1 s after it |

The second run also had these changes, which follow from a full-size run's profiles. None was timed by itself.

| what that run showed | change |
| --- | --- |
| Each worker waited 5% of its time for the lock of all clients, which a scan for clients to pass on held. | Places are counted atomically, and each station scans its own. One timer for a station replaces each visit's two. |
| The caches of tokens and of their shares were 170 MB of a heap of 1,050, and two fifths of its objects. | A share is dropped once it is like a fresh one, which also keeps a crowd from pushing out those in use. Verified tokens are digests, which the collector skips. |
| Tokens took 3 to 4% of a node, half of it for the same delegation. | That is verified once. |
| At its 8,090 places, a door made the exchange and checked three signatures before it said so. | It says so to the ask. |

## A door that catches up

At full size each returned node took 5,000 visits a second through the exchange only to decline them, and filled its places, so wallets also heard "busy" there, and paused.
The answer to an ask now has a bit for that, and the wallet dials the next operator at once. It is no refusal, since such a node may serve, and all may say it: once every operator has been dialled, the wallet knocks.
Silence would have needed no bit, but costs 35 ms, and a wallet would take it for blocked UDP.

## Refusing at the door

Further past capacity, a trace of each visit showed where the rest went. The door let in far more than admission took. Each such visit then cost its key exchange, a refusal after 200 ms, a ping, a repeat and more refusals.
A verdict that was a second late cost a second `Await` and a look at the teller's chain, and a late read of a wallet's chain was raced at a second operator.

Now a worker turns away at the ask the share of visits that admission would, with one share for visits that write and one for those that only read. Admission has reads give way first, so their door closes first. The wait and the race follow what the door says is usual.

The copy had two nodes an operator, all on one core, and 12 s at 2,400 payments a second, about one and a half times its capacity. Other work shared the cores, so only the counts compare.

| | datagrams a visit | calls refused as overloaded, thousands | acknowledged | calm after the surge, s |
| --- | --- | --- | --- | --- |
| Before, two runs | 18.3, 27.7 | 38, 54 | 81%, 77% | 8, and not within 14 |
| Counting only a visit's first request, two runs | 16.0, 16.0 | 14, 21 | 79%, 81% | 9, 8 |
| Counting all, with the longer wait, two runs | 12.1, 13.0 | 9, 10 | 85%, 80% | 6, 7 |
| Only once 16 tokens are refused (chosen), one run | 13.8 | 16 | 82% | 8 |

The last rule keeps one token's flood from closing the door. `Behind` did not count, since it is one teller's, and the ask cannot name the teller without telling onlookers.
In a model of one queue, cuts of a fifth in each step left the node idle for 18% of the time, and cuts of 12% for a tenth.

## Reads first

In the next full-size run the survivors' queues stood at 100 ms, and 2,000 orders a second were `Behind` at each node, while reads hardly gave way. They do so once a node's own process is 85% busy, and it never was: the kernel and the tunnel had the rest of its machine.
So the door also counts every read against the readers' share, once the node is 55% busy and its writes wait 40 ms. `Behind` then counts against the writers'. A payment that begins by reading says that it writes.
A slow disk alone closes no door, since such a node is not busy. The small copy could not time this: the machine's load average was over 200.

**Why one node of an operator takes twice the datagrams of the other.** A wallet returns to the last door that showed it a card. So those whom a slow or busy node fails draw again, and those at its sibling stay. In this run the node with fewer lost up to 1.9 cores to its host. The rest is from reading. It is left so.

## Not built

| idea | it might save | why not |
| --- | --- | --- |
| No exchange in a visit that has a pass | 4% of a survivor's process | The key for passes would then open visits, and a wallet's old state all its later ones. It needs a review. |
| No datagram for the end | One packet of seven | It is also the last ack. The node would have to keep each visit for seconds, or lose verdicts on a lossy line. |
| A read in the first datagram | One or two packets of a read | A frozen node shows only by the missing card. |
| A slow node turns away orders, so that its peers' mail gets its cores | | A desk's bulk would then close every door. |
