# Visits in datagrams

## The problem

On separate machines [packets ran out before cores did](where-the-time-goes-2.md#what-stands-in-the-way), and a sealed visit took 10 to 12.
A capture in a network namespace, with packets of 1,500 bytes, showed which they were. `>` is from the wallet.

| visit | over TCP | packets | that say something | over UDP | packets |
| --- | --- | --- | --- | --- | --- |
| A purchase, with the card | >SYN <SYN >knock <greeting <receipt >ack <verdict >reset | 8 | 3 | >ask <card >knock <receipt <verdict >end | 6 |
| A purchase, with only the key | The same with an ask and a card, and the greeting with the receipt | 9 or 10 | 5 | The same six | 6 |
| A collection | >SYN <SYN >knock <greeting <page >ack >reset | 7 to 11 | 2 | >ask <card >knock <page >end | 5 |
| A poll, or a collection with only the key | The same, with all that waits: up to 8 KB | 7 to 15 | 2 to 10 | The same | 5 to 13 |
| A try at a frozen operator | >SYN <SYN >knock <ack >reset | 4 or 5 | 1 | >ask | 1 |
| At a killed one | >SYN <reset | 2 | 1 | >ask, or with its machine's refusal and TCP's | 1 or 4 |

**The floor** of a purchase is 3 packets and one round trip, or 4 if the node is to free the visit promptly.

## The options

| option | a purchase's packets; round trips | verdict |
| --- | --- | --- |
| TCP as it was | 8 to 10; 2 | Stays, where UDP does not pass |
| QUIC with early data | | [Timed before](sealed-visits.md#the-roofline): five times the CPU |
| The order in the first datagram | 5; 1 | Not built. See below. |
| **An ask first, which the node answers with no state** | 6; 2 | Chosen |

**The order in the first datagram was the plan, and saves only one packet.** A wallet leaves an operator that gives no sign in 35 ms, and a receipt takes longer. So the greeting would need a datagram of its own, which is what the card is now.
It would save a round trip. But the order would have left before the wallet knew that the node runs. With TCP a dead operator never gets it. So with three operators down, most payments would end in doubt where they are refused now, and no ICMP message could be trusted to say otherwise.
It would also let a forged address cost a key exchange, and need a count of bytes against amplification in every visit.

The ask does better than TCP here too. A frozen, restarted or busy node gets no request, so it leaves no doubt and stores no second copy. And the card is sent by the process, where a SYN is answered by a frozen node's kernel.

## What it gains

Packets are of `visits` cut to 150 or 500 payments a second and 15 s, one run each. They count the wallets' packets alone, ICMP included.

| packets a visit | before | with UDP | and with seen advices left out |
| --- | --- | --- | --- |
| All five operators | 9.4 | | 6.9 |
| One killed and one frozen | 10.9 | 8.8 | 8.2 |

A returning wallet's collection was still 2 to 8 KB. [A page skipped](seen-advices.md) only runs of one note, and the benchmark's wallets begin with longer runs, as does anyone who is paid twice in one transition. Now it skips the seen notes of any run.

One operator on 3 cores took 2,000 payments a second for 10 s. The three ran side by side, on a machine that other work shared. Figures are the node's µs a payment.

| | TCP | UDP | open connections | what visits add: TCP; UDP |
| --- | --- | --- | --- | --- |
| Round 1 | 461 | 446 | 376 | 85; 69 |
| Round 2 | 518 | 543 | 441 | 77; 102 |
| Round 3 | 542 | 493 | 424 | 118; 69 |

In the first round's profiles, system calls fell from 79 µs a payment to 63. A visit's datagrams take 20 of those, and its key exchange 45. A receipt took 1 ms longer, since the ask waits for a worker's tick.

The whole of `visits`, on a quiet machine of 32 cores with 3 for each operator, in turn. Old is c7ee2832. New is that with both changes, and with the first rule for turning to TCP. Every payment was acknowledged, with no violation.

| run | window, ms | purchases' p99 | nodes' µs a payment | the load's | sockets a visit | CPU withheld, s |
| --- | --- | --- | --- | --- | --- | --- |
| Old | 222, 194, 164 | 410, 437, 364 | 968, 982, 945 | 1,700, 1,727, 1,691 | 1.24 | 7, 33, 12 |
| New | 188, 173, 218 | 385, 348, 477 | 944, 887, 959 | 1,706, 1,641, 1,708 | 1.33 | 9, 6, 72 |

**So the gain is in packets.** CPU fell by about 2%, which is within the noise, and the window of 150 ms is still missed, in the seconds after the operators return.
The further sockets are the killed operator's: its machine refuses the ask, and the wallet then tries TCP.

With loss, at 150 payments a second. The namespace's firewall dropped datagrams at random, each way. Its kernel had no netem, so delay and reordering are tested only on a fake clock and on wrapped sockets. No run had a violation.

| UDP lost | acknowledged | receipt's p50; p99, ms | packets a visit |
| --- | --- | --- | --- |
| None | All | 20; 37 | 6.9 |
| 5% | All | 19; 232 | 8.7 |
| 20% | All but one of 2,250 | 23; 1,586 | 15.8 |
| All | All | 20; 128 | 10.4 |

## Wrong guesses

- **TCP beside every ask that was silent for 100 ms** looked free, since a wallet has left a dead operator by then. On a full link every ask is late. On separate machines those dials rose from 30,000 to 160,000 a second, and behind a limited link they cost a fifth of the goodput.
  One lost ask also kept a wallet on TCP. Now a wallet for which UDP has worked waits 1 s, and a spell of silence counts once.
- **Acks after 200 ms** were 15% of the packets under overload, since verdicts then take longer. They now wait 400 ms. A wallet's ping shows a lost last datagram sooner than the timer does.
- **System calls were expected to be most of a visit's cost.** On one machine they were a fifth of it.

## What it costs

- A page of 5 KB is five datagrams. On a network with large packets TCP sends it in one.
- A wallet with no memory waits 100 ms in each visit if its UDP is blocked, and passes over an operator that has opened only TCP. One whose UDP has just been blocked waits 1 to 2 s, once.
- A machine limits its ICMP, so under load a killed node is as slow to pass as a machine that is off: 35 ms.
- A wallet that is killed holds its place at a node for 12 s.

## Not built

- Segmentation offload would send a page through the kernel once. All sends take 17 µs a payment.
- Reads could go in the first datagram, since they leave no doubt. That saves their round trip and no packet, and brings back the forged addresses.
