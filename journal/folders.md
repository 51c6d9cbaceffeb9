# Small folders, and questions that do not read the chain

## The problem

A desk with `--max-history-mib 4` still grew by 250 bytes a payment: the id's entry, the place that a return needs, and the legs that `fate` needs. Its tables went from 15 to 147 MB over
600,000 payments. A standby kept every inherited id too. Memory was flat already, and so were [tellers' folders](teller-hosts.md#keeping-the-folder-bounded).

`fate` read every event and then the chain after the payment, `disclose` read up to 64 MiB to learn that there were no debts, and a statement had no dates.

## What a folder keeps of an old id

A teller's `Ref` has a time in it, so a new one needs no search. A desk's ids are its callers', and any of them may be ten years old.

| Option | Verdict |
| --- | --- |
| Keep nothing, and search the archive's index for each id | Strictly bounded. But each new payment would read a page of 22 KB from each of up to 15 runs, and would stop whenever the archives do. |
| A filter of fixed size | It fills, and then is the first option. |
| Make ids carry a time | It breaks every caller, and the ids that exist have none. |
| A filter that grows, and the index behind it | About 2 bytes an id. A repeat takes a read for each run, and a replaced key cannot read the earlier key's index. |
| A **crumb**: 6 bytes of the id's digest, and its transition's number | Chosen. A repeat reads that one transition. Only when two ids share a crumb is the index searched. |

Only the last was built. The tables now go from 17 to 22.5 MB over 420,000 payments, which is 13 bytes each. So the folder is not strictly bounded: a desk that pays 67 times a second gains 28 GB a year,
and not 530. Each return also leaves its record of about 30 bytes.

An id of the desk's own goes with its event, and an inherited one once an archive covers it. One write deletes the record and leaves the crumb, and a search hands over what it finds without storing it.
Storing it would have let the next sweep delete it before the loop looked, and the id would then have been paid again. A payment with a crumb waits aside, since it is nearly always a repeat.

Events are still kept for ever by default, because they hold the only copy of the memos. A forgotten refusal is repeated without its reason. The return of a forgotten payment that had no id names
only its `Ref`, as at a standby. Only the library makes those.

## Questions

`fate` and `disclose` take from a desk's folder all that it vouches for, and read only the chain after that. With no folder, `fate` finds returns through the archive's index too.

A period is found by leaping back from the head and then halving, by the times in the transitions' records. An index of times would have been one more thing to store and rebuild. The price is that
a clock which has passed a time twice gives either place. The balances come from the chain at those two transitions, so they always fit the rows. A wallet's rows have its teller's times, and an earlier
release's have their senders', so those statements are added up from the start. `fate` of a wallet's order still reads that wallet's chain.

A teller's chain has an account's balances after each transition, and no parties, to [save bytes](movements.md#size-and-time). So it answers for a wallet with net changes.

## Measured

Five nodes, two tellers and three desks were processes on four cores of a shared machine. One desk had made 60,000 payments through its API, and one 600,000, both with `--max-history-mib 4`.
These are medians of five, in ms, with the two desks asked in turn. There was one run of each program. A statement had no dates before, so those two figures are single runs of the whole.

| | Before, short | Before, long | Now, short | Now, long |
| --- | --- | --- | --- | --- |
| `fate` of the first payment | 921 | 3,832 | 80 | 89 |
| Of a recent one | 313 | 301 | 52 | 51 |
| Of an unknown id | 543 | 943 | 48 | 46 |
| `disclose` | 445 | 732 | 58 | 60 |
| Statement of the last 600 payments | 1,397 | 11,213 | 106 | 104 |
| The same through the API | | | 98 | 105 |
| The same from the key alone | 1,028 | 10,376 | 108 | 103 |
| `fate` of the first payment, from the key alone | 448 | 3,368 | 340 | 802 |
| `disclose` from the key alone | 447 | 729 | 442 | 778 |
| A repeated `audit` | 28 | 29 | 28 | 29 |
| A restart | 59 | 59 | 58 | 57 |
| A takeover with an empty folder, up to a payment | 271 | 326 | 288 | 344 |
| With a prepared one (of three) | 176 | 134 | 173 | 78 |
| Repeating an old id | 7 | 6 | 15 | 15 |

From the key alone, `fate`, `disclose` and a takeover read all after the last archive. That is at most 64 MiB at any age, but the short chain had less. Archives every 8 MiB would flatten it,
for an estimated 16 more bytes an id at every operator, which was not thought worth it.

The desk's CPU for the 600,000 payments was 139 s before, and 113 and 143 s in two runs now. Its resident memory ended at 80 MB, against 70. Old ids repeat at 8,400 a second, against 16,200.
A teller's `BenchmarkBacklog` with 20,000 accounts, run in turn, booked 10,561, 10,322 and 9,933 orders a second before the crumbs, and 10,047, 9,241 and 10,442 with them. An order costs no further read or write.

## What went wrong

- A prepared standby of the long chain first took 588 ms. Pebble's opening waits for any compaction that its log's replay starts. Compacting the deleted ids did nothing, and nor did a flush at closing.
  The staged tables were the cause, so `desk prepare` now merges them once it has filled a gap.
- A test failed once because the desk trimmed between the statement's two requests. That race was older than this work. A reader now takes what has just been deleted from the chain.
