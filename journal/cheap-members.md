# What a desk and a teller spend on a payment

**Problem.** One teller should take 15,000 purchases a second, and a desk's payout should cost no more than before it passed a teller.

`BenchmarkMembers` in `client/` has each work through 40,000 payments with memos of 64 bytes. Figures are µs of the member's own CPU, by profile labels, without the collector's background work.
Five nodes shared its four cores, on a busy machine. One program's figures moved by 14% between runs, so each step's gain is that of its own function in one profile.

| step | the last release | at first, two runs | now, three runs |
| --- | --- | --- | --- |
| A desk pays a wallet | 174, 176, 178 | 170, 187 | 156, 157, 161 |
| A teller credits that | | 170, 186 | 159, 160, 161 |
| A teller pays an order | | 259, 294 | 254, 259, 263 |
| A shop takes it | | 152, 164 | 117, 120, 121 |

The first and the last column were run in turn. The teller paid 9,200 to 9,700 orders a second. 15,000 would take it 3.9 cores, which was not run here. Its serial draft takes 18 µs, so that does not bind.

| change | before | after | kept |
| --- | --- | --- | --- |
| An ephemeral key from Ed25519's table, and not by a ladder | 43 | 24 | Yes. In an order's total the noise hides it. |
| The enclosures' signatures checked together | 73 | 32 | Yes |
| The exchange on the Edwards curve with AVX2, timed alone | 56 | 50 to send, 61 to receive | No: converting the point eats the gain. |
| The exchange by voi's ladder; by Go's own | 56 | 85; 87 | No |

**What is left is the curve.** An order needs two exchanges, a key, a signature and a check, which is about 190 of its 260 µs. None of the three libraries does several exchanges at once with AVX-512.
The next gain needs a new format: [lines](lines.md).

## Fewer transitions

Desks' overhead is 60% of history. I guessed that consuming made most transitions. It was paying, at about one transition for each payment.
These are three runs each, in turn, of 8 s at 500 payments a second, with four desks and two tellers.

| option | transitions | nodes' µs a payment | ack p99, ms | purchase p50, ms |
| --- | --- | --- | --- | --- |
| Payments 4 ms apart | 1,493–1,574 | 3,862–3,888 | 18–44 | 80–87 |
| 20 ms apart while more may come | 1,174–1,190 | 3,735–3,838 | 26–28 | 77–79 |
| That, with polls 110 ms apart and not 50, and consuming after 20 ms and not 80 | 1,279–1,310 | 3,634–3,810 | 26–31 | 100–111 |

A fixed 20 ms would slow a caller that pays one after another fourfold. So the second option waits only while fewer payments are open than were in the last second.
In the simulator's three ailing scenes, over eight seeds, it missed 15 limits where 4 ms misses 19. The third option was dropped.

The second is not in force. It saves the nodes 3%, adds about 8 ms to the p99 of a quiet run, and has not been timed at the peak, where payouts must get no slower.
`git apply journal/gathering.patch` brings it back, with its test. The simulator's known misses must then be drawn anew.
