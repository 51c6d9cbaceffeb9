# Where the time goes, with datagrams

**The question.** [The second table](where-the-time-goes-2.md) found that packets bind at about 20,000 real payments a second, and that an overload never ends.
Do visits by datagram, fewer bytes between nodes and quieter returns raise that rate? Does an overload end now? What binds next? One machine cannot say, since it has no links to fill and the load alone needs over 60 cores.

**The answers.**

- **40,000 a second was carried once through a kill, a freeze and the return,** with 99.8% acknowledged and no violation. The rest were turned away as busy, nearly all in the peak's last 10 s.
- **The target's times are missed.** With two lost, a purchase took 487 ms typically and 1,315 at the p99, against 500. No run acknowledged every payment through its faults.
- **It needs every surviving machine's cores.** In three other runs a host withheld 2.8 to 5.4 of one survivor's 8 cores, and the network was overloaded for as long as the peak lasted, even at 30,000. The first of them, at 15,000, lacked the pauses after silence.
- **An overload now ends with its cause,** in 2 to 15 s. While it lasts, about 40 to 80% of what is offered is still saved.
- **The survivors' CPU binds next,** with the tunnels close behind.

## How it was measured

As [before](where-the-time-goes-2.md#how-it-was-measured): two machines of 8 cores an operator, 5 to 25 ms apart, 16 load machines, and the traffic of `real-day-short` with its 4,000 polls a second and its absent desks.
The last three runs had two more machines, for the tellers alone. With [the thousand nodes](churn-at-size.md), it took 193 core-hours. 25 of those went on a run that my own script kept from starting.

- **Every run is cut,** to 90 to 130 s and to 100,000 or 200,000 wallets, and each is a single run. The old program did not run on these machines.
- **The hosts differed by the minute.** Burning all cores for 6 s showed almost nothing withheld, on machines that lost 2.5 cores under the real load a minute later. So a trial cannot pick them out.
- Times are of one payment in 32, from when a purchase was due. One that was turned away is infinitely slow. The tunnels took 0.7 cores of a survivor in their own process, and more in the kernel.

## Every run

Times are the p50 and p99 of a verdict, in ms. "Withheld" is the most cores that a host took from one survivor.

| program | offered | faults | withheld | outcome | checked |
| --- | --- | --- | --- | --- | --- |
| 5191c709, with datagrams alone | 15,000, and up | Two lost | 5.4 | Collapsed at 15,000, and never recovered. Each silent datagram brought a TCP dial, up to 163,000 a second. | No |
| d829887f | Steps of 12 s | Two lost | 0.9 to 2.5 | 20,000: 185; 297. 25,000: 187; 342. 30,000: 211; 387. Each is its step's best 4 s. At 35,000 a teller on a starved load machine fell behind. Calm 8 s after the fall to 10,000. | No |
| d829887f | 30,000 for 100 s | With the return | 2.6, for some seconds | 99.8% acknowledged. 179; 282 at best with two lost. It tipped for 10 s as the archive's pass began. | No violation in 11.9 million notes |
| d829887f | 40,000 for 70 s | Two lost | 1.0 | 290; 941 from second 52, and tipped at 56 with the archive's pass. Calm 2 s after the fall. | No |
| 14079f9c | 40,000 for 105 s | With the return | 2.8 | Overloaded from the freeze until 15 s after the fall. 76% acknowledged. | No: I began the next run before all records were written |
| 14079f9c, with that machine replaced | The same | With the return | 0.8 | **99.76% of 4,447,368 acknowledged.** The tables below are of this run. | No violation in 15.5 million notes |
| 14079f9c | 30,000 for 130 s | With the return | 4.7 | Overloaded from the freeze to the end. 63% acknowledged. The two that returned never became level. | No violation in 11.3 million notes |

These runs cannot say what each change gains by itself. [Datagrams](datagram-visits.md), [fewer bytes](fewer-bytes.md), [pauses after silence](storm.md), [staying apart](staying-apart.md), [the busiest shop](busiest-shop.md), [slow tellers](slow-tellers.md) and [the spread pass](spread-pass.md) each have their own counts.

## The time taken, beside the limit

| with two operators lost | before, at 15,000 | now, at 40,000 | the limit | times the limit |
| --- | --- | --- | --- | --- |
| The most payments a second that it carried through the return | 15,000 | 40,000 | 152,000 | 3.8 |
| The 4.8 million payments of a peak | 320 s | 120 s | 32 s | 3.8 |
| An operator's CPU for a payment | 400 µs | 205 µs | 105 µs | 2.0 |
| A typical receipt | 60 ms | 128 ms | 29 ms | 4.4 |
| A typical verdict | 163 ms | 371 ms | 58 ms | 6.4 |
| Until the shop has typically committed | 278 ms | 487 ms | 83 ms | 5.9 |
| Until a root has typically settled it | 596 ms | 853 ms | 108 ms | 7.9 |

**The limit of the rate** is counted as before, from 40 s of two survivors' profiles. For each payment, opening visits takes 17 µs, all system calls 30, and the loops 58. That makes 105 µs, of 16 cores. It leaves out the tunnels. **The limit of a time** is its round trips.

## A purchase's hops

The first four columns say when that share of the purchases had come so far, in ms, from second 28 to 58. The next two are of the hop alone, as its p50 and p99.

| hop | half | 90% | 99% | the last | with two lost | with all five | limit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The order is sent | 17 | 71 | 367 | 3,563 | 17; 367 | 6; 51 | 4 |
| Receipt | 128 | 252 | 642 | never | 98; 360 | 41; 114 | 25 |
| The teller has read it, and signed | | | | | 45; 261 | 46; 248 | 2 |
| The teller has committed | | | | | 97; 308 | 53; 191 | 25 |
| Verdict | 371 | 629 | 1,018 | never | 74; 286 | 27; 117 | 2 |
| The shop has read it, and signed | | | | | 104; 437 | 44; 150 | 2 |
| The shop has committed | 487 | 791 | 1,315 | never | 75; 252 | 33; 76 | 25 |
| A root has settled it | 853 | 1,256 | 1,810 | never | 350; 741 | 191; 331 | 25 |

Three of 22,049 never had a receipt. With two lost, every hop through a node takes about twice what it does with five, so the nodes' queues are the tail, and no one shop is.
The tellers' hop is slow even with five, probably since one of their two machines lost up to 2.9 cores to its host. All eight tellers used 2.9 cores.

## Phases across machines

| phase, in seconds | half | 90% | the last | why the last were last |
| --- | --- | --- | --- | --- |
| The four returned nodes stop declining calls | 54 | 60 | 60 | They became level only once the load fell, 45 s after their return. The second operator fetches from the first. |
| Each load machine has drained, audited and written its result, after the clock's end | 71 | 73 | 73 | Not traced. |

## What the machines did

Shares of 8 cores, as means from second 28 to 58. The tunnel's share is part of the first two.

| machines | computing | in the kernel | the tunnel's process | waiting for the disk | withheld | idle |
| --- | --- | --- | --- | --- | --- | --- |
| Survivors | 42% | 28% | 9% | 2% | 5% | 20% |

A survivor handled 75,000 packets a second, and sent 90 MB/s. Its loops were 48 to 70% busy. Workers took 53% of a node's CPU and loops 29%. The load's processes used 4.0 cores of each machine, and made 1.3 dials a visit.

## What stands in the way

1. **There is no slack for a slow survivor.** With two lost, every write needs every machine, and those have a fifth of their cores idle. Shards move by their load, and not by how fast a node is, so a starved node keeps its half.
2. **A refusal costs nearly what service does.** In an overload a survivor handles 100,000 packets a second to save half as much, at the same CPU. So a lag of a few seconds feeds itself until the load falls.
   An operator's first node then takes twice the datagrams of its second, which is not explained.
3. **Operators that return give no relief at the peak.** They decline about 10,000 calls a second as not ready, and add 15 to 30 MB/s to each survivor's sending.
4. **Times grow through the peak,** from a verdict's 289 ms at second 25 to 504 at 55, while a node's CPU rises from 3.9 to 4.3 cores. It is probably the archive's pass and the store's growth, and was not traced.

## Wrong guesses

- I expected a purchase by datagram to take one round trip. It takes two, so that a dead operator still means "refused".
- The second table put the tunnel's limit at 70,000 packets a second. These machines carried 90,000 of the smaller ones with hardly a retransmission.
