# A payout that a recovery lost failed every later close

Found by a tester of release 0.7, who followed the runbook on separate processes.

**How it showed.** A recovery lost a payout of 400 in the bank's mailbox, and kept its debit. No close named it, and the total stayed 400 short of the bank's figure for good, also once the bank was paid again.

**Cause.** A close measured a loss only between two members. A bank gives no answer.

| Option | Verdict |
| --- | --- |
| The payer takes its debit back, by the bank's rows | A teller's chain does not say which wallet made a payout. It would not cover a lost deposit either. |
| Each payer searches for all its payouts' notes, and reports the lost ones | A teller records no note's id. |
| `--accept-openings` writes off whatever `--expect` lacks | A person who accepts a member's loss would also write off a mistyped figure, for good. |
| **One close names the shortfall, and the next may accept just that** | Chosen. It holds only if the network was recovered since the totals last met `--expect`, and never for a total that is too high. |

The loss goes into the call, so every later report lists it. It does not say which bank or payer it was: `bank match` and `fate` do.

**Test.** `TestALostPayoutIsNamedAndThenWrittenOff` in client.
