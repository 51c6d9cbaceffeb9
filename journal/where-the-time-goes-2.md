# Where the time goes, again

**The question.** [The first table](where-the-time-goes.md) found 10,000 to 15,000 real payments a second with two operators lost, and an overload that never ended. Since then visits are sealed, notes are pushed, returns are cheaper, a node runs a loop for every three cores, and orders are admitted at their teller's pace.
What rate do real visiting wallets get now with two operators lost? Does an overload end with its cause? And what binds next? One machine cannot say, since the load alone needs over 100 cores.

**The answers.**

- **15,000 a second is carried through a kill, a freeze and the return.** 20,000 is carried with two lost, but their return collapses it. 25,000 collapses in 5 s.
- **No run met the target's times through its faults.** Those are a receipt's p99 within 150 ms, and purchases within 500. At 15,000 they were met in the 35 calm seconds with two lost, and missed around the freeze and the return. With all five operators they were met at 20,000.
- **An overload still does not end.** After 10 s at 30,000, there were 17 verdicts a second some 50 s later, at a rate that is otherwise easy.
- **Packets bind next.** A survivor's tunnel fills while two of its cores are idle, and wallets answer the loss with more dials.

## How it was measured

The programs are those of 6ab10a30, with three loops a node. All else is [as before](where-the-time-goes.md#how-it-was-measured): two machines of 8 cores an operator, 5 to 25 ms apart, 16 load machines, and the traffic of `real-day-short` with its 4,000 polls a second. It took 83 core-hours.

- **Every run is cut,** to between 65 and 210 s and to 100,000 or 200,000 wallets. Each figure is from one run. A purchase that was turned away as busy counts as not carried, and as infinitely slow.
- **The hosts were quieter.** They withheld 0.1 to 0.4 cores of a machine, against 1.1 before. So the first table's program ran once on these machines too, as the control.
- The network is still a tunnel with one thread on each machine's own cores. A real network card would move the point of collapse, by an amount that is not measured.
- Times are of one payment in 32. Clocks drifted by at most 1 ms a minute, which is not taken out. A purchase is written down only when it ends, so the times of a run that was stopped in a collapse are too good.
- **Only the run at 15,000 is checked:** no violation in 7.8 million notes. The run at 20,000 was drained, and its audit of the treasury passed. But I gathered only 10 of its 16 records, and gave the machines back before I saw that.
  On those ten the checker reported notes that nobody sent, and sums that did not match, as missing senders would make it. That is no verdict either way, so **an overloaded run at this size is still unchecked.**

## The time taken, beside the limit

| with two operators lost | before | times its limit | now | the limit | times the limit |
| --- | --- | --- | --- | --- | --- |
| The most payments a second that it carried | 15,000 | 4.5 | 20,000 | 86,000 | 4.3 |
| The most that it carried through the return | 10,000 | 6.7 | 15,000 | 86,000 | 5.7 |
| The 4.8 million payments of a peak, at the first of those rates | 320 s | 4.5 | 240 s | 56 s | 4.3 |
| An operator's CPU for a payment, at that rate | 560 µs | 2.3 | 345 µs | 186 µs | 1.9 |
| A typical receipt, at the second rate | 113 ms | 3.9 | 60 ms | 29 ms | 2.1 |
| A typical verdict | 335 ms | 5.8 | 163 ms | 58 ms | 2.8 |
| Until the shop has typically committed | 439 ms | 5.3 | 278 ms | 83 ms | 3.3 |
| Until a root has typically settled it | 859 ms | 8.0 | 596 ms | 108 ms | 5.5 |

**The limit of the rate** is counted as before, from 90 s of survivors' profiles at 20,000. A visit takes 69 µs to open, where TLS took 187. All system calls come to 186 µs a visit, and the loops to 97 µs a payment.
A payment brings 1.05 visits at the peak, and each operator gets a third. That makes 186 µs, of 16 cores. **The limit of a time** is still its round trips. A sealed visit saves one of 2 ms, which is left in.

## The rates

Times are the p50 and p99 in ms, from when a purchase was due. Purchases are 60% of the payments. Cores and packets are a surviving machine's. Dials and packets a visit are the load's, for each connection that a node accepted.

| program | offered | operators | verdicts a second | receipt | shop has committed | node's cores | stolen | packets a second | dials; packets a visit | outcome |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 10,000 | 3 | 5,900 | 113; 494 | 439; 1,087 | 3.4 | 1.1 | 59,000 | 1.9; 21 | Carried |
| Control | 10,000 | 3 | 5,600 | 101; 268 | 457; 936 | 3.8 | 0.5 | 58,000 | 1.8; 21 | Carried |
| Now | 10,000 | 3 | 6,000 | 56; 166 | 241; 397 | 3.1 | 0.2 | 40,000 | 1.5; 12 | Carried, 10 to 20 s after the freeze |
| Before | 15,000 | 3 | 8,500 | 321; 2,049 | 1,530; 4,950 | 4.2 | 0.8 | 96,000 | 3.0; 31 | The edge |
| Control | 15,000 | 3 | 8,500 | 169; 540 | 839; 2,583 | 4.2 | 0.4 | 82,000 | 2.0; 24 | The edge |
| Now, a step | 15,000 | 3 | 8,800 | 70; 196 | 335; 809 | 3.2 | 0.3 | 48,000 | 1.4; 12 | Carried |
| Now, held | 15,000 | 3 | 8,900 | 60; 124 | 278; 465 | 3.0 | 0.1 | 49,000 | 1.4; 12 | **Met the times** |
| Control | 20,000 | 3 | 1,200 | | | 3.3 | 1.0 | 105,000 | 14; 64 | Collapsed |
| Now, a step | 20,000 | 3 | 11,700 | 91; 640 | 522; 1,309 | 3.5 | 0.2 | 58,000 | 1.5; 13 | Carried |
| Now, held | 20,000 | 3 | 12,000 | 77; 199 | 362; 749 | 3.5 | 0.1 | 56,000 | 1.4; 12 | Carried |
| Now | 25,000 | 3 | 840 | never | never | 4.0 | 0.2 | 118,000 | 7.7; 35 | Collapsed |
| Before | 15,000 | 5 | 9,000 | 77; 1,327 | 407; 1,931 | 3.6 | 1.2 | 55,000 | 1.0 | Carried |
| Now | 15,000 | 5 | 8,900 | 40; 68 | 179; 285 | 2.9 | 0.2 | 45,000 | 1.0; 10 | **Met the times** |
| Now, for 17 s | 20,000 | 5 | 11,700 | 45; 81 | 199; 330 | 3.1 | 0.1 | 50,000 | 1.0; 10 | **Met the times** |
| Now | 40,000 | 5 | 260 | | never | 3.2 | 0.1 | 119,000 | 2.4; 30 | Collapsed |

So the quieter hosts cut the old program's tail, and did not raise its rate. The changes gained about 5,000 a second, and halved the typical times. This cannot say what each gains by itself.

| overload | afterwards |
| --- | --- |
| The staircase, with two lost: 25,000 to 40,000 for 74 s | No verdict in 30 s at 10,000, nor in 30 s more with nothing new offered. |
| 30,000 for 10 s, with two lost | Verdicts fell over the next 55 s at 10,000, from 410 a second to 6. |
| The peak of `real-day-short`: 40,000 for 120 s, with its faults | It gave 22,000 verdicts a second for 3 s, and collapsed at 5 s with all five up. There was none from 40 s until the end, 90 s after the fall to 10,000. |
| The return, at 20,000 | For the last 75 s, with all five up, 3,900 verdicts a second. 60% of the purchases got none, and 529,490 of the run's 3 million payments ended in doubt, as a busy one does. It cleared in 10 to 26 s once the load had stopped. |

## A purchase's hops

At 15,000 a second, with two operators lost. The first four columns say when that share of the purchases had come so far, in ms. The others are of the hop alone, as its p50 and p99.

| hop | half | 90% | 99% | the last | before, at 10,000 | control | now | now, with all five | limit | the last were |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Connected, and the order is sent | 7 | 45 | 59 | 146 | 27; 367 | | 7; 59 | 6; 18 | 4 | On one load machine, in 57% of cases. |
| Receipt | 60 | 97 | 124 | 229 | 75; 282 | 117; 369 | 48; 83 | 34; 56 | 25 | On that machine, in a third. |
| The teller has read it, and signed | 78 | 117 | 156 | 287 | 50; 268 | 92; 478 | 15; 68 | 15; 49 | 2 | At that machine's teller, in 63%. |
| The teller has committed | 122 | 166 | 214 | 385 | 70; 290 | 131; 535 | 43; 76 | 31; 54 | 25 | At three tellers, in 74%. |
| Verdict | 163 | 207 | 257 | 426 | 80; 267 | 123; 498 | 39; 68 | 28; 47 | 2 | On that machine, in a fifth. |
| The shop has read it, and signed | 229 | 334 | 412 | 503 | 126; 344 | 339; 1,558 | 97; 263 | 51; 143 | 2 | **All at the busiest shop:** more work. |
| The shop has committed | 278 | 386 | 465 | 553 | 53; 154 | 93; 526 | 47; 77 | 35; 58 | 25 | At that shop, in half. |
| A root has settled it | 596 | 723 | 840 | 992 | 408; 713 | 751; 3,814 | 313; 483 | 237; 372 | 25 | At that shop, in a third. |

The 45 ms in the first row are most likely the head start of an operator that is frozen, since with all five that share takes 8. A payout is acknowledged in 53, 65, 94 and 172 ms. Its wallet has read it in 374, 421, 506 and 678, of which 250 are its own wait.

## Phases across machines

That run had 2,248,644 payments in 150 s, and acknowledged all. Times are in seconds. The run before had 1,599,024.

| phase | before: half, 90%, last | half | 90% | the last | why the last were last |
| --- | --- | --- | --- | --- | --- |
| The four returned nodes are level | 8.7, 11.7, 11.7 | 10 | 10 | 10 | A fault. One that was only frozen took 6. |
| Every payment has its outcome, after the clock's end | 1.9, 1.9, 1.9 | 1.5 | 1.5 | 1.5 | The load machines wait for each other. |
| Desks and tellers have been quiet for 2 s | 4.2, 5.0, 6.6 | 3.9 | 5.0 | 5.8 | More work: the last three ran tellers. |
| The absent desks have emptied their mailboxes | 10.2, 12.2, 12.5 | 10.6 | 14.2 | 14.3 | More work: the last five ran tellers. |
| Every wallet's mailbox is empty, and its chain read | 26.3, 26.9, 27.3 | 27.0 | 27.0 | 27.0 | They wait for each other. |
| The treasury is audited | 44.5, 49.2, 49.6 | 47.8 | 56.3 | 56.5 | Not found. |

The return is still the worst 5 s for receipts, at 81; 275 against 258; 1,347 before. The freeze's took 66; 180, and purchases then took 333; 755. Over all payments, the load processes' worst windows were 242 to 328 ms, and 722 to 830 for purchases.

## What the machines did

Shares of 8 cores, as means over the machines. They are sampled apart, so a row may pass 100%.

| machines | computing | in the kernel | sending: the tunnel and its helper | waiting for the disk | withheld | idle |
| --- | --- | --- | --- | --- | --- | --- |
| Survivors before, 15,000 | 40% | 13% | 20% | 2% | 10% | 14% |
| Survivors in the control, 15,000 | 39% | 13% | 21% | 2% | 5% | 18% |
| Survivors, 15,000 | 27% | 10% | 19% | 2% | 1% | 36% |
| Survivors, 20,000 | 31% | 12% | 20% | 2% | 1% | 30% |
| Survivors, 25,000, in the second before it tips | 34% | 11% | 23% | 2% | 1% | 26% |
| Survivors, collapsed, back at 10,000 | 21% | 9% | 22% | 1% | 5% | 40% |
| Load, 15,000 | 24% | 8% | 9% | 0% | 3% | 56% |

- **They still mostly wait.** At 20,000 the median loop is 39% busy and the busiest 58%. A sync takes 1 ms, and the wait for admission is 0. Two threads of a node wait for a core at any moment.
- Of a node's CPU at 20,000, the workers take 53% and the loops 29%. Across those, system calls are 20%, opening visits 8%, allocation 7% and checking signatures 6%.
- Much is fixed: a node takes 3.1 cores at 10,000 and 3.5 at 20,000, and syncs 850 to 1,000 times a second at both.

## What stands in the way

1. **The tunnel fills first.** In the first five seconds at 25,000, its thread went from 87% to 98% busy, and a survivor's packets from 60,000 to 86,000 a second. Its retransmissions went from 12 to 490 a second, and receipts from 88 to 241 ms.
   Loops stayed under 65%, and hardly anything was declined until the next second. The thread is 85% busy even at 10,000, so its share alone is no gauge.
2. **Wallets answer a full link with more dials, and that keeps it full.** Long after the 10 s at 30,000, they dialled 187,000 times a second, of which nodes accepted 12,000. The same rate normally takes 19,000 dials. The nodes' loops were 17% busy.
   A node's "busy" reaches only a wallet that got through. Desks, tellers and peers share the link, so their precedence inside the node does not help them. A wallet's silence needs the same growing pause as its "busy".
   The load repeats an order that is in doubt after 0.1 s, for 30 s, which adds to this. Its part and the library's were not told apart.
3. **The teller's pace seems to switch off when it is needed most.** A teller is behind only while it commits. In the staircase, `Behind` fell from 12,800 a second to 320 as the tellers stopped, while nodes went on giving 8,000 receipts a second with no verdict.
   Where tellers kept committing, as after the return at 20,000, it held a third of the verdicts. But it answered 28,000 times a second, and the links stayed full.
4. **The return costs more than the loss.** At 20,000 a survivor's sending rose from about 55 to 100 MB/s. Wallets came to the returned nodes, which declined 13,600 requests a second as not ready. Orders were refused within 4 s.
5. **Shards are moved in the middle of an overload.** A move began 6 s after that return, and at the first node of each operator it ended only 100 to 120 s later, once the load had stopped. Another began 10 s into the peak, at whose end nodes declined 19,000 requests a second as not ready. Neither began its collapse. Whether they prolong it is not shown.
6. **The busiest shop is the whole tail of purchases,** and the first hop to grow: 97 ms at 15,000, 132 at 20,000, and 304 in the first seconds at 25,000.

## Wrong guesses

- The first table reckoned that these machines carry 40,000 at 11 to 13 packets a visit. Visits now take 12, and they carry 20,000. It took the 120,000 packets a second of a collapse for the tunnel's capacity, but delay and loss begin at about 70,000, with 120 MB/s.
- I expected the teller's pace to end an overload, as it [does on one machine](surge.md). There the link never fills, and the load has room for only some 6,000 visits.
