# Recovery words

**Problem.** A wallet's address is its key. A lost phone lost its money, and a thief could spend until someone with the tellers' keys froze the account. Those keys can also spend every wallet's money.

**Chosen.** Twelve words give a recovery key, which the wallet's home records once. A key that this names takes the account over, and the address stays.
Operators know nothing of it. [Tellers](../docs/internals/tellers.md#recovery-words) has the rules, and [Slips](../docs/internals/slips.md#recovery-words) the bytes.

## Where the first design was wrong

| It said | What went wrong | Now |
| --- | --- | --- |
| An inquiry carries the custody. | A home that missed the recovery, or lost it with old disks, would refuse the new key's orders until its next inquiry. | Every slip of a recovered key is in a `Mandate`. A first key's orders have none. |
| Protecting is an inquiry. | An inquiry opens the account, and its advice has no place for which words the home has. | A `Check` asks, and a `Denial` answers. |
| An earlier key's order gets a verdict. | Advices go to the new mailbox, so the old phone would hear nothing, and show its last balance for ever. | It gets a paced denial, and one last advice of an empty account. |
| An earlier key's questions are ignored. | They go to the payee's home, which knows nothing of the payer's words. | They are answered, since they change nothing. Its recalls are not heeded. |
| Each key comes from the recovery key alone, as a desk's does. | The third key could not read what the second was told, and no device may keep the words. | The seeds are a hash chain run backwards. A key gives all earlier ones, and no later one. |
| The first key gives the ids. | The thief has it too, and could close or bind any id that the owner would use next. | New records are the new key's. Of an earlier key's, only a first record with the same terms counts. |
| The vault's length is the generation. | If operators lose its end, the next recovery makes a key that was stolen. | A key that has been used is passed over. |
| A `Control` gets a name and a date. | That changes every control, and its answer has no room for a report. | Staff have two slips of their own. |

The custody has a record of its own, because the account's is written again with each payment.
Go embeds the word list and passes the standard's vectors, since we found no Go library for it that is still well kept. TypeScript uses `@scure/bip39`.

## What it costs

`BenchmarkOrders` in `internal/money`, three runs of 100,000 orders on a crowded machine:

| | before | after |
| --- | --- | --- |
| bytes of a teller's change | 120.9 | 120.9 |
| allocations | 24 | 24 |
| bytes allocated | 2,515 | 2,579 |
| µs | 7.5 to 8.8 | 6.9 to 8.5 |

A protected wallet's order has the same bytes as any other's, which `TestWordsAddNothingToAPayment` checks. A recovered wallet's has 226 more, and its teller writes 6 more.
The TypeScript client grew from 96 to 111 KB with gzip. The word list is the largest part of that.

Whole commands on a local network, once each, with a new state folder, in milliseconds:

| | 10 payments | 10,000 payments |
| --- | --- | --- |
| `wallet protect` | 54 | 76 |
| `wallet recover` | 80 | 78 |
| `teller control` with a staff key | 70 | 46 |
| `balance` with the new key | 41 | 35 |
| `pay` with the first key, and with the new one | 95, 140 | 103, 89 |
| `statement` with the first key, and with the new one | 100, 88 | 242, 306 |
| `fate` with the new key | 113 | 204 |

`statement` and `fate` read the earlier keys' chains each time, so they grow with the history from before the recovery.

## What a thief keeps

- The first key's mailbox and chain. So it has the own balance, the direct notes and the memos, and it can hide or falsify the rows from before the recovery. The balance comes from the teller.
- A wallet with no words, if it gives it some of its own before a freeze. So too a treasury that the wallet has not yet told.
- A staff key, until its last day or the next replacement of the tellers' keys.

Ending the first would need operators to know of custody for every mailbox, which would cost each visit a look-up.
