# An independent check of "Fewer sweeps and reads"

A model that wrote none of these changes judged the last section of [store.md](store.md), at `9c5d198b`. Of the earlier sections it checked only that the tests named as guards exist.

| Change | Verdict |
| --- | --- |
| `knownMisses` was recorded again | As strict. No limit moved, and each miss is still held to its exact figure. The new figures look like chance, as the next table shows. |
| Seed 5280 left `unrecoveredSeeds` | Stricter, since the sweep now fails if it is slow. It recovers in 2.6 s of the 10 allowed. Nothing was fixed, and seed 56360 needs 9.8 s, so any change of timing may fail that. While the list is empty its own test checks nothing. |
| `TestForeseeingChangesNoRead` no longer scans | As strict. `kv.Reader` has no scan left to test. |
| The break "a fetch asks nobody for commits" | As strict. It replaces the same condition, and wants the same failure. |
| Not listed: the swarm's single fetches now name seen notes | It stays. A skip counts as delivery only for a note of that mailbox which the caller named. The unnamed half are checked as before. |

A pin cannot tell chance from a slowdown, so both scenes ran on new seeds from 101 to 124, as many as there was time for. The figures are each run's worst p99.

| scene | commit | seeds | median, ms | worst, ms | goals missed |
| --- | --- | --- | --- | --- | --- |
| `one-slow-node` | before `865a96f4` | 21 | 63 | 1,583 | 6 |
| | `9c5d198b` | 22 | 63 | 1,318 | 6 |
| `two-ailing` | before `865a96f4` | 18 | 513 | 1,777 | 0 |
| | `9c5d198b` | 24 | 530 | 1,680 | 0 |

No run broke a promise. **The eight pinned seeds flatter `one-slow-node`:** their worst was 71 ms at that commit, but 13 of the 43 new runs took over 190 ms, about evenly before and after.

## The changes themselves, on real processes

These ran on five operators of one node each, on a crowded machine. None showed a loss or a wrong answer.

| Trial | Result |
| --- | --- |
| 24 wallets with three devices each collect, pay and clear. Folders are copied and restored. Two operators at a time are killed, paused or wiped. | In three runs, 22,000 collections all gave the exact balance. Each credit was told, and no folder was told twice. In the last run, which counted them, 2,033 of 4,459 looks skipped advices. |
| After that run, every key consumes all its notes | 14 s later no node held a waiting note, so no copy was left. Late copies were not forced. |
| A store of c3bb6bc6 with a sheet is killed and upgraded. It then takes 145 MB more, is killed again, and goes from one loop to two and back. | Inboxes and balances were the same after the upgrade and after the first move, and exact throughout. |
| All five disks go back to a backup, and the operators recover | Until the tellers reconciled, each balance was marked as possibly old. After that all 48 folders agreed with a new device, and with a client that skips nothing. |
| One loop's syncs hang for 35 s, or its disk is full for 25 s, at one operator and then at three. About 80 transitions a second pay 16 KB each. | With one, payments went on. With three, they went on within 5 s of the end. No node took over 220 MiB, and all 11,972 saved notes arrived. |

Not tried: a chain that moves between a skipping page and the wallet's reading of it, a loop that is overdrawn at full load, and several nodes at one operator.
