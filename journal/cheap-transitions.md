# Cheap transitions

## The problem

Every node checks, stores, votes for and commits every transition. At 60,000 notes/s the desks make about 4,000 a second, and
that took a quarter of a node's CPU. With wallets that pay from their balances, five 2-core nodes could not hold 8,000 notes/s.

All figures are from five 2-core nodes on one shared machine. **Peak** is `peak.json` with opaque notes at 60,000/s for 20 s.
**Wallets** is `busy-wallets.json` at 8,000/s for 15 s. Seconds are CPU in the five nodes' profiles, of about 160 and 127.
Equal runs differed by a fifth in CPU for the same hashing, and by ten times in their tails. So only a profile's rows are compared.

| where it went, s | peak | wallets |
| --- | --- | --- |
| Writers' signatures | 12 | 24 |
| Certificates in `Commit`; in promises | 2.9; 0.2 | 3.0; 4.8 |
| Reading a chain's record; its last transition | 0.3; 0.4 | 8.3; 7.0 |
| The rest of the rules, with the mailbox and the store below them | 22 | 25 |

## What each change gained

The first row was measured by a build of its own, and the second by turning it off. The others came in one commit, `6be695e`, and each has its own row in the profile.

| change | its rows, s, before and after |
| --- | --- |
| The last owner resumes its term (`ed49379`) | Wallets: checking promises 5.3 to 0.0, and handling them 0.8 to 0.2. A write takes one round trip and two fsyncs fewer. |
| A busy chain's commits are announced every 50 ms, with its deliveries | Peak: checking, taking and saving commits 9.3 to 6.9 and 7.9, with 8 and 17% fewer transitions. Roots lag about 30 ms more at the median. |
| A record says that its head is a wallet's, so no transition is read | Wallets: 8.1 to 0.1 |
| One envelope's wallets' signatures are checked together | Wallets: checking `Accept`s 18.6 to 16.8, for about a tenth more transitions |
| A wallet's spent ids are merged at its commit, so unloading writes nothing | Wallets: unloading 1.2 to 0.7. Taking commits rose from 3.7 to 4.7, with more of them. So the work mostly moved. |
| A fold copies a leaf only when its accepted part changes | Peak: 0.9 to 0.55 |
| A node does not verify its own rounds; a promise omits a proof that its asker has | Not seen apart from the noise, and from resuming |
| No copy of a transition, its marks or its head; no read for the writer's answer; two timers for all chains | Peak: with all the above, the chains' rules allocate 2.8 GB instead of 3.6 to 4.3, in 8.4 million objects instead of 12 to 15. |

| wallets, one run each, in turn | ack p50; p99, ms | settle p99, s |
| --- | --- | --- |
| before | 311; 3,267 | 12.1 |
| resuming | 117; 1,155 | 7.7 |
| all | 51; 535 | 1.6 |

An earlier pair went from 107; 1,141 to 31; 373. **At the peak, the gain is about 3% of a node, and no tail showed it.** The loop's time
for a wallet's first collection, in `BenchmarkWalletCollects`, did not fall either: that opens a term, and has no history to read.

## Resuming a term

The rule is ordinary Multi-Paxos with a term that outlasts its chain's stay in memory. The danger is an owner that has forgotten a
proposal. A version that resumes after a restart had passed 6,000 seeds, so its scene came first.

The owner sends transition 2 ahead of its disk to one peer, and restarts. It then commits another 2 in the same term. Neither log outranks
the other, so that one peer later commits its own. A second scene does the same without a restart: the shard goes to a sibling and comes back.
So a term's nonce holds the process and the epoch. Each scene fails with `commit lost` when its half is taken out.

Resuming also replaced the minute for which a desk's owner kept its chain in memory.

## Roots at high rates

With eight nodes an operator, the p99 of root lag was 0.3 s at 150,000 notes/s and 6 s at 400,000. Reading the code gave two causes, and a scene shows each.
A fold took four kept certificates' worth of a chain, which is 2 MiB, so a large desk could outrun it. It now takes 256 headers. And it gave up
on a sibling's headers after 100 ms, and dropped them when they came. It now waits up to 1 s for a node that is only slow. Neither was timed at that scale.

## What failed, or was not built

**Faster tables for desks' signatures** (`8e0b13d`). A check takes 28 µs in a node and 21 in a benchmark. We guessed that cache misses made the
difference, since the library's tables hide the scalar and so read all 40 KiB. [An earlier try](speed.md) had only been timed in a benchmark.
Tables that read one entry for a digit were no quicker in a node either: 7.9 times the cost of the check's inversion, against 7.6. The library
exposes only its plain addition, at 216 ns, and one written out by hand took 188. Only vector code of our own would gain much, and we
would not keep that.

**Batches for desks.** A signature takes 37 µs alone, 40 among two, 31 among four, 27 among eight and 24 among 32. A desk's table beats them all.
So batches start at four, and are for wallets only. They cost 3.5 KB of garbage a signature.

**Three voters, with two spares that do not check.** It gains nothing with two operators lost, which is when the CPU is shortest. And a commit
would wait for two given peers, instead of the quickest two of four. It was [built later](wallet-writes.md#the-operators-side), for wallets alone.

**One message for a round's wallets, and one for its votes.** An envelope already holds them, and is what the signatures are batched by. A certificate needs
each vote's own path, and each chain its shard's epochs. Coding all `Vote`s and checking them took 0.8 s at the peak and 1.9 for wallets.
Not built.

**A filter of the chains that have a record** (`c9f2414`). We guessed that most reads of a record find nothing. The slow ones are those that do
find one, at about 30 µs. The filter saved 0.6 s at the peak, and a wrong bit would forget a chain.

**Replicas that file a transition's outputs themselves.** Outputs are a quarter of the notes. All work on `Append`s and `Held`s took 20 s at the peak, and
tracking outputs about 2. So the most to gain is 7 s, or 4%, and each replica would still have to store them. It needs a new kind of lane, with
repair and a barrier, and a prototype without those lost notes. Not built.

## What is left

At the peak a desk's signature is 12 s, and finding, spending and deleting the consumed notes about 6. Only fewer transitions would cut the first.
For wallets it is signatures, 22 s, and reading their records, 9.
