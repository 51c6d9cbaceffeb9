# Sizing work by what got through

A model that tested the limits found three ways to stop writes with no fault but a narrow line. All had two causes.
Only payments were sized by the writer's window, so a teller made transitions of 4 MiB. And a ping waits behind an upload, so the
writer took its own slow line for a dead operator, and sent a copy to the next over the same line.

## The rule

- **The host's work gets the room that payments get:** half of the window, which is 32 KiB and what committed in the last 0.5 s.
  That bounds notes, held returns, errands, expiries, tidying, a migration's moves and a leaver's estate. The first step always fits.
- **A node says that a long frame is coming in,** with an empty frame every 20 ms. The client takes that for a sign of life, and for progress.
- **A transfer has a least rate, and no deadline.** It must move a 64th of its size in each 10 s, either way.
- **A timer's task waits for its last one,** and tasks have 3 ms of a turn.

## What each part gains

Each is one run on three cores of a crowded machine, with real TCP that `tc` narrows.

| case | before | with the sizes | and the empty frames |
| --- | --- | --- | --- |
| Tellers return to 119 MB of wages, on links of 100 Mbit/s: a stranger's notes that fail, of 80 | 73 | 0 | |
| The same: what the operators send in 40 s | 2,474 MB | 1,111 MB | |
| Tellers on 4 Mbit/s: wages passed on in a minute, with 29 MB | 12,634 | 44,367 | 46,091 |
| A desk's line falls to 4 Mbit/s: its next payment is saved after | 36 s | | 8 s |

The last was "never" in release 0.7. Nodes had since learnt to wait for a frame that advances, so one of three copies got through.

## Options that lost

- **Asking the client's kernel how much was acknowledged.** A proxy acknowledges at once, a frozen node's kernel does so for megabytes,
  and each system needs code of its own. The node's word passes proxies and gateways.
- **A longer silence while much is open.** That would slow every failover of a busy desk, to help only the slow line.
- **Shrinking a teller's room with long turns, as payments' is.** That is for payments' deadlines. Notes have none, and one for each transition would feed an overload.
- **A bound inside `money.Draft.step`.** It counts 1,024 bytes for each output, which is twice the truth, and takes back a step to find out.
- **Keeping the first attempt when a silent operator is heard again.** It was built. It saves one copy after a real pause, and the narrowed desk took 9 s with it and 8 without.
  It draws the simulator's seeds anew: seed 4080 then recovered in time, and the scenes were about the same.

## Cost

- A writer that has been idle begins with 16 KiB, and doubles that with each round trip. In the simulator a backlog of 32 MB took 25 transitions in place of 8, and reached the largest size.
- If commits take over 0.7 s for other reasons, such as very slow disks, a teller's transitions stay small. By the formula, one finishes about 200 orders a second at 1 s. That was not measured. [It has been since](pace-of-desks.md).
- An operator that freezes just after it has told of an upload is left after 1 s, and not 0.1 s. That takes a frame that needs over 20 ms.
- A frame of 4 MiB needs 52 kbit/s, where any trickle of 2 KiB in 10 s did before.

The benchmark could not settle the cost on a fast line. It had three cores for nodes and load together, on a host whose other work grew from a load of 100 to 190.
These are pairs in turn, of 12 s each, as payments settled a second. Both builds fell by far more than they differ. Repeat `pay-run` and `one-teller` whole on a quiet machine.

| load | before | after |
| --- | --- | --- |
| `one-teller`, cut to 1,000 a second at two tellers | 972 | 758 |
| The same at 2,500, which overloads those cores | 1,667; 862; 17 | 2,283; 182; 1,281 |
| `pay-run`, cut to a burst of 6,000 a second | 1,080; 577; 107 | 794; 766; 449 |

The 182 may be the small transitions of a teller whose commits take seconds. Its run had less CPU than its pair, 1.9 cores against 2.3, so that is open.
