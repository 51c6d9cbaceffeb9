# The real day on separate machines

**The question.** On 32 cores, the load's own 17 are full at 7,500 visiting payments a second, before the nodes are. So one machine cannot show
whether the rate grows with the cores, to 40,000 a second on 16 an operator. Nor can it cut the power of one operator, or of one teller's host.

**The plan.** Begin with one machine of 8 cores for each operator, and find the rate that it holds. Then add a second, and run `real-day-short.json`.

Every machine had 8 cores. Operators were 5 to 25 ms apart, nodes had `memory_mib = 4096` and a hot window of 60 s, and archives were off the volume that lost power.
The network's tunnels took 1.2 to 1.7 cores of each node's machine, and the hosts withheld up to four cores from some. So these figures are lower bounds. Each is one run.

## Steps, with no faults

The traffic of the real day, with 100,000 wallets and a third of the desks offline. A cell is the median over load processes and seconds of a second's p99, in ms, for acks and then purchases.
It gives the worst 10 s of its step. The first column had 8 load machines, and the others 16.

| payments a second | 8 cores, 1 node | 16 cores, 2 nodes | 16 cores, 4 nodes |
| --- | --- | --- | --- |
| 7,500 | 62; 320 | | |
| 10,000 | 91; 390 | 112; 402 | |
| 15,000 | The loop is 98% busy. | 207; 545 | |
| 20,000 | Collections fall behind. | 173; 506 | 128; 1,544 |
| 25,000 | | 266; 977 | 159; 828 |
| 30,000 | | | 248; 1,261 |
| 40,000 | | | 2,648; 17,839. It saves 35,000. |

The three runs that ended acknowledged all their 4.4 million payments, with no violation.

**So the rate grows with the nodes, and not with a node's cores.** The loop was 88% busy at 10,000 a second while its node used 2.6 cores of 8.
At 15,000, a profile gave the loop 27% of the node and handshakes 19%. About a fifth of the loop reads the segments, and no other step stands out.
Loops by shard were turned down [for direct notes](peak.md#the-roofline), but wallets need them. Two nodes on each machine are the cheap stand-in, and gained a little.

## With one operator's power cut, and another frozen

- **10,000 a second, on 2 nodes,** with 100,000 wallets, every desk online, and the two lost for 44 s of 100. All were acknowledged. The worst process had a window of 246 ms and purchases of 489, and the median one 180 and 419.
- **`real-day-short.json` at three eighths of its rates,** so with peaks of 15,000, and all its 500,000 wallets. I was late with the faults: the first peak had none, and the last had them from 571 s and 577 s.
  - It **collapsed** once they came. In the last 15 s it saved 9,600 of 15,000 a second, and credited 530 of 8,900 purchases. Of 4,947,052 payments, 8,693 ended in doubt and 707 refused.
  - The survivors' loops were then only 55 to 75% busy. There were 16.6 million dials for 7.0 million visits, against 1.2 a visit in calm runs. So the likely cause is a storm of handshakes:
    a newcomer gives up on a slow handshake and begins another. Two of the six surviving machines had up to three cores withheld. This is not traced further.
  - Moves by load were under way for two minutes of that peak, one operator after another. They may also be why purchases took up to 20 s in the first peak, from 15 to 45 s.
  - Between the peaks, acks had 40 to 100 ms, and purchases 230 to 300. The absent desks' return made some purchases wait 7 s.
  - The checker found no violation in 23 million notes.
- It was not run at its full rates, since the steps had shown that it cannot hold them.

## A teller's host loses power

The benchmark runs both hosts of a teller in one process, so this used `teller run` on two machines, and 32 wallets that ran `pay` without pause for a minute.
The first host lost power and came back on its own folder. Then the second lost power, together with an operator. The slowest commands took 2.9 and 2.2 s, against a median of 0.4.
All 4,533 were saved, every wallet and the shop had the right sum, and repeats from other devices got their first outcomes.

## What these runs found

- The Go client crashed in the first overload. A handshake's goroutine woke between two looks at its socket. The simulator's sockets never change between looks, so it could not find that.
- A load process with no teller gave up on a set-up of over 30 s.
