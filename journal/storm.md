# Why a full link stayed full

## The problem

[On separate machines](where-the-time-goes-2.md#what-stands-in-the-way), 10 s at one and a half times the capacity filled the nodes' links, and nothing recovered for minutes.

## A small copy

[storm.py](storm.py) runs `visits-surge` with 8 desks, 3 tellers and two operators lost, in one network namespace. Each node is behind a queue of 40 ms that carries 4,800 packets a second, in and out together.
The surge lasts 8 s, and the limit stays for 16 s more. Real wallets fill that link at roughly 700 payments a second over TCP, and 950 over UDP. Those are estimates from packets a payment, and were not searched for.
Each figure is one run on a shared machine, with the data in memory. A node that is short of CPU batches more and sends fewer packets, so only runs side by side compare.

## The trace

A throwaway build counted requests, and a sniffer counted packets by kind.

- **Dials were a tenth of it.** In the collapse, wallets dialled 3,200 times a second where 400 is normal. But TCP repeated 11,600 packets a second, most of them of visits that were open.
- **Waiting cost more than being served.** A wallet asked for its verdict each second, pinged between, and was refused and asked again, for 30 s. Each request was about five packets.
- **The peers lost their share.** Their packets fell from 7,000 a second to about 500, and nodes said "no majority" 38,000 times in a run. So tellers could not commit, and `Behind` switched off.
- **It was the library, and hardly the load.** A try that timed out had used up the load's 30 s, so its repeat after 0.1 s seldom ran. That is from the code. The old run had 13 dials a visit, and fewer visits than a calm one.

## What each step gave

Over TCP, at 330 payments a second and 1,000 in the surge. Calm, shops credit 200 purchases a second, and the capacity is about 420.

| rules | credited a second in the surge | typical purchase under 1 s again | dials a visit | "no majority" |
| --- | --- | --- | --- | --- |
| None | 44 | Never | 12.9 | 38,615 |
| The wallet's pauses, longer waits, and the teller's pace | 77 | Not within 16 s | 4.2 | 16,902 |
| And the node's shedding, quicker resends, and pauses that outlast a visit | 203 | 4 s after the surge | 2.4 | 0 |

With 450 and 1,500 a second, the last row credited 54 a second, and recovered in the same time.

The node's rule was chosen on the first version of visits over UDP, at 450 and 1,500 a second, with no TCP beside them. The capacity is about 570 purchases.

| the node turns away | credited a second in the surge | typical purchase under 1 s again |
| --- | --- | --- |
| Nothing | 55 | Not within 16 s |
| A share in proportion to the loss, from 2% to 10% | 167 | 6 s after the surge |
| A share that grows while the loss is over 2% (chosen) | 363 | 2 s |
| The same, with TCP dialled beside a silent ask | 314 | 2 s |

Quicker resends alone cut "no majority" from 8,314 to 2,394, and raised a run's purchases from 2,930 to 3,638. They did not end the overload.
The visit that passes for each ten packets was added afterwards, for lines that are merely lossy. It is in the first table, and was not run on such a line.

With visits over UDP as they are now, one run at 450 and 1,500 credited 410 a second in the surge, and the typical purchase was under 1 s from 2 s after it.
But over 1% of the purchases still failed in most of the next 14 s. By the code, a wallet that was pausing for an earlier call ended its next order as busy, without a dial. A new order now ends such a pause.
That was not shown to help. Side by side, on cores of their own, the runs without and with it credited 240 and 267 a second in the surge.
8 s after it their typical purchase took 0.4 and 1.1 s, a link was still full, and over 1% still failed. So the tail of the recovery is open.

## The limit

Where packets bind, a refusal is not much cheaper than a purchase. Over TCP a visit that three doors turn away takes 15 packets, and one that is served about 14.
So at one and a half times the capacity the link stays full even with every door shut, and goodput near the capacity is out of reach. Over UDP it is 6 against about 10.
To come nearer, an order would have to end on one door's word, or the link itself would have to put peers and desks first.

## Wrong guesses

- That pauses between dials would do. They cut the dials to under half, and the link stayed full.
- That wallets alone could end it. With all their rules, a surge to 900 a second cleared in 12 s, and one to 1,400 did not within 22.
- That a node may say `Behind` of a teller that the node's own strain hides. The simulator showed one ailing operator ending orders that the others would take. It now says `Overloaded`, which needs a second opinion.
- Twice the rig hid the node's loss: its delay between operators is a relay, and at first a node's packets to its peers passed only their links.

## Left as it is

- Payouts are not paced by their tellers, and still go before orders.
- Visits over HTTP and wallets over TLS are not turned away, and a gateway sheds nothing.
- A teller that goes offline in an overload causes refusals until that ends, for 30 s at most. No node can tell it from one that is held up.
- One run of the small copy with the final rules had one violation, on a machine with a load average of 250. The script did not yet print which, and one of ten later runs had `stalled`, for 6 s outside its clock. Both were probably starved of CPU.

## `pay-run`: tried, and not shown to help

[storm-shared-cores.patch](storm-shared-cores.patch), which applies to `50e6b860`, has polls give way once all programs together keep a node's cores 85% busy.
One run with it acknowledged 89%, and one without it 90%, cut to 18 s and three quarters of the rate. The machine was so crowded that both fell behind before the payday, so they show nothing.
The notes without a receipt were payments that a desk refused, with 131,072 open.

Polls heard "busy" only 19,000 times of 337,500 with the patch. From the code, a second cause is likely: the trickle that polls always get is a fiftieth of the time for each queue.
An unpinned node has eight workers with a queue for each of two loops, so that lets in 6,400 polls a second, and it is offered 5,000. With one loop it was 3,200. The trickle should be the node's, and not each queue's.

## `visits-surge`, whole

One run on one core an operator, with 19 for the load and the data in memory. It was stopped after its clock, so it is unchecked, and these times are of one payment in 32.
A purchase's p99 was 291 ms before the surge, 1,125 in it, 348 in the 5 s after it, and 289 from then on. Of the surge's 1,115 sampled purchases, under 1% were not credited.
