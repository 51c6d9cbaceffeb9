# Lines: one exchange for each pair of keys

**Problem.** Wallets, tellers and desks together took about 1,360 µs a payment, so [the load bound every figure](tellers-at-size.md). In a profile, 810 of 1,450 µs were the curve.
[Bundles](slips.md) had been timed at 32 and 128 slips. But a teller's transition has about ten orders, for many shops, so most real bundles held one or two.

## The count

In µs on the shared Xeon: an ephemeral key with the decoding of its recipient (K) 35, an exchange (X) 55, a signature (S) 22, and a check (V) 30 in a large batch, 37 with a table and 60 alone.
The second column takes a bundle between members as two slips.

| step | before | now | more, the first time for a pair |
| --- | --- | --- | --- |
| **A purchase:** the memo, from wallet to shop | K + 2X + S + V | S + V | K + 2X |
| The order, for which the wallet also made its own key again | 2K + 2X + S + V | S + V | K + 2X |
| The verdict, and the wallet's X25519 key | 2K + 2X + S + V | S/4 + V | K + 2X |
| The transfer | (K + 2X + S + V)/2 | S/4 + V/2 | |
| In all | 790 | 170 | 145 for a new shop |
| **A payout:** the memo, the transfer and the advice | 3.5K + 5X + 2.5S + 2.5V = 590 | 1.5S + 2.5V = 125 | 145 for a new payee |
| **A clearing** of 16 advices: the wallet signs a transition, and checks a certificate | S + 3V | The same | |

So the roofline is 170 µs for a purchase, while each of its four notes proves its writer and each is checked. `BenchmarkSteps` in `internal/format/seal` gives these, with the hashes and the cipher:

| step | before | a new line | a known one |
| --- | --- | --- | --- |
| The wallet encloses; seals the order; opens the verdict | 90; 110; 104 or more | 115; 121; 122 | 23; 27; 39 |
| The teller opens the order; seals the verdict | 85; 131 | 95; 95 | 34; 13 |
| The shop opens the memo | 85 | 92 | 33 |

They are single runs, and the last two columns had a busier machine. A teller that knows no line, as after a takeover, is no slower than it was.

## The options

Only the last was built. The others' figures are from the count.

| option | a purchase | why not |
| --- | --- | --- |
| A verdict under its order's exchange | 610 | It leaves payouts as they are, and a held or repeated answer needs the order's secret. |
| The two addresses' own exchange, in place of the outputs' signatures | 105 | A wallet could write its own advices, so they would be no evidence. A lying operator could forge the bounce of a payment to a key of its own. An heir could open no bounce. |
| A line whose `enc` is signed once, or HPKE's auth mode | 105 | The first two again. The stamp does not help: a wallet may not read the transition that it names. |
| One ephemeral key for all of a sender's recipients | 24 less for a new shop | The RFC forbids it. |
| **A line for each pair, and every signature kept** | 170 | Chosen |

## Why it is safe

[Slips](../docs/internals/slips.md#a-line) has the bytes. A line is RFC 9180's base mode, used only through `Export`. A test opens its notes with Go's own HPKE.

- **Who wrote a note** rests on the same signatures as before. A line is trusted for nothing but secrecy, so a cached one, or one that a stranger names, vouches for nobody.
  A leaf has the note's key and head, so one signature still fits only one note.
- **No key encrypts two messages.** There is no counter for a twin, a standby, a redraft or a restored folder to repeat. A slip's key is exported for its salt and its envelope.
  Two plaintexts share it only if they have the same millisecond, recipient and stamp, and the same 96 or 128 random bits. An answer had 32 such bits before, and other slips 64.
  An enclosure's salt is a keyed digest of all that its plaintext depends on, as it was. An envelope and an enclosure's info are digests for different purposes.
- **Any device gets everything from the key.** Each note has its `enc`, and the sender derives the line. Saved lines are encrypted under the seed, and ignored if they do not open.
- **Tellers read no memo.** That line is from the payer's seed to the payee. An heir gets only the output key, which opens just what it did before.
- **A bundle now has several recipients,** and each sees the others' leaves in its path. A payer knows all of its payee's advice but the balance, and could have tried each amount. So a leaf has its note's secret key.
- **Showing one note** gives away its own key, and not the line's.

## What it costs

- **Operators can link a wallet's orders** to one teller, since all begin with one `enc`. By reading the code, they could before: a transition lists the orders that it consumes, and then their verdicts, to the wallets' addresses, in the same order.
  What is new is that this holds for an order that is never answered too, and that shuffling the outputs would no longer help. Hiding it would take a new line for each order, which a sender may do without telling anyone.
  Plain direct notes are as unlinkable as they were. The manual now says that orders are not.
- A line's secret, if it leaks from memory, opens all of that pair's notes. The key is in the same memory, and there was no forward secrecy before.
- A thief of a wallet's key can now open its past orders. Their verdicts told the same, but for a refused order's memo.
- A note has 8 more bytes of salt, and an advice about 64 of path. A member remembers up to 524,288 lines each way.

## What each step gained

The first rows are from four cores of a shared machine, with the nodes on the same cores. One program's figures moved by 10% between runs, so a small gain is that of its own function in a profile.

| step | before | after | kept |
| --- | --- | --- | --- |
| Lines: the load's µs a payment, at 900 a second | 1,544, 1,383 | 1,061 | Yes |
| Lines: orders a second in `BenchmarkBacklog` | 9,300 to 10,600, on another day and with more accounts | 21,300, 17,500 | Yes |
| Advices are sealed while the draft goes on: the same, three runs in turn | 10,400, 15,100, 21,400 | 12,500, 18,400, 23,000 | Yes |
| Single notes pass the queue of a backlog's chunks: purchases' p99 in `one-teller` with 40,000 wallets, one run each on 32 cores | 1,036 ms | 334 | Yes, but a pair of runs of `wallets-two-lost` went the other way, so the gain is not shown. |
| Growing a visit's stacks at once: µs | 105 | 78 | No. It is 1.4%, and each waiting wallet would hold 32 KB. |
| The benchmark uses its goroutines again: µs of growing stacks | 32 | 24 | No |
| A wallet waits a second more before it repeats a consumed order | no repeats | no repeats | No |

## On 32 cores

Every run that ended acknowledged every note, with no violation. Times are in ms. `f1f95c2` also has [fewer transitions](cheap-payments.md), and seals advices ahead. No run was made in turn with the old sealing.

| workload | commit | the load's µs a payment | its cores | purchases' p99 | the slowest |
| --- | --- | --- | --- | --- | --- |
| `one-teller`, whose p99 was 7 to 12 s | 27de813 | 1,022, 1,050, 1,020 | 15.3 to 15.6 of 17 | 1,029, 4,843, 831 | 1,175, 4,968, 916 |
| The same | f1f95c2 | 995 | 14.9 | 401, and two runs stopped | 488 |
| `teller-lost`, whose load took 17 cores | 90d4c10*, ecc5b1d | 1,311, 1,224 | 13.1, 12.2 | 469, 711 | 1,762, 1,935 |
| The same with 40,000 wallets | daf1cf5, and with single notes unqueued | 1,186, 1,204 | 12 | 413, 601 | 1,573, 1,828 |
| `wallets-two-lost` with 40,000 wallets, for 25 s | The same two | 934, 923 | 14 | 942, 1,587 | 1,543, 2,005 |

In the run marked * the host withheld 78 s of CPU. The two runs were stopped after 180 s, where the others took 120 to 130 with their set-up, and their logs were lost.
One had used only 1,100 s of CPU against the usual 1,750, which points to a stall. That is not traced, and a run with 40,000 wallets on four cores had none.

So the clients' cost fell by about a third, and the goal was a half. With two operators lost it is now the nodes that bind: they told 6 to 15% of collections "busy", while the load had 8 cores free.

## Why a backlog drained slowly

I guessed that late wallets repeat their orders, and so feed the backlog. After 6 s with no teller, a run had exactly as many notes with that repeat put off as without.
The teller just had no room to spare. Its draft and its sealing take turns. They took 23 µs of one core for each order, and then about 155 spread over whatever cores were free, which in a full process are none.
With lines the sealing is 23 µs, and half of that now runs beside the draft.

## What is left

With the clock slowed sevenfold, four cores see the batches of 15,000 purchases a second. A purchase then takes 770 µs, of which about 300 are the curve: a shopper's three purchases are mostly at new shops.
The rest is flat. Sockets and TLS are 14%, allocating 70 KB 8%, drafts 4% and growing stacks 4%. On a visit, which takes 2,000 µs, the dial and the handshake are 26%, the receipt's check 6% and the token's 3%.

Not built, with their shares of that profile: one signature for an order and its memo, 2%. A cipher with no key schedule, 2% and 12 KB. Memos under the two addresses' own exchange with no signature, 9%, which gives up their proof.
