# At an heir, an old payment's return cancelled a newer debt, or did not reach its wallet

**Found by.** A model that tested [the fix at the desk itself](return-from-a-key-that-never-joined-is-dropped.md).

**How it showed.** Release `04f6aac` paid a listed key that never joined, the desk left, and the key turned the payment down.

- If the heir owed that key as much, it cancelled that debt. The key then held money that no desk owed.
- If the payment was a wallet's, the heir kept it as the key's deposit, once it listed the key.

**Cause.** That release recorded no debt to such a key. An heir has no tags, so it took any debt as proof of a return, and had no other proof.

**Fix.** A hand-over sends two more kinds of record, among the sums of the payouts. So they go once however often it is repeated, and on to later heirs. (`client/unowed.go`)

- From the chain: a bit for each transition of an earlier release that touched no debt to that key. A return of such a transition never draws on the debt. This needs no folder.
- From the folder: a digest of each such payment that its tag confirms, and that has not come back. The heir credits that very return, or refunds its wallet, and deletes the record.

A return with a bit and no digest waits until the heir lists the key. A desk that an earlier release handed over must hand over again before it leaves, if it has such bits.

**Test.** Those in `client/unowed_test.go`. They also repeat a return, alter its amount and its wallet, and hand over again after the heir has taken it back.

On real processes, `04f6aac` paid the key 60 with no debt, and `f7033b7` paid it 30 with one. The key turned both down, and spent 100 that the heir paid it. The total was right in each of ten orders:

| What varied | Orders |
| --- | --- |
| The return | credited by the desk; credited by its standby; waiting at the hand-over; sent between two hand-overs; sent after the desk left |
| The hand-over | repeated from an old copy of the folder; first from an empty folder; first by `f7033b7`; only from an empty folder; under `SIGKILL` after eight delays |

**Rejected.** Neither was built.

- Sums, as for payouts. The return of a payment with a debt could draw on one, and the money would count twice.
- To hand over the tags. Only the desk's secret key can check one.

**What is left.**

- If no folder that hands over shows a wallet's payment, its return still becomes the heir's once that lists the key (`knownbugs/cases/money/wallets-old-payment-stays-with-the-heir.sh`).
  Only the key's word then names the wallet and the amount, so a refund would let it give itself money to spend.
- A desk that left under an earlier release has sent no records, and an heir that runs one does not use them. Both faults remain there.
- With altered software, the key can pay the old money to a key that lists it, and return it too. The heir credits that as the desk would. A listed sender can deposit any amount anyway.

**Cost.** A hand-over reads the chain's headers once more. If an earlier release has paid from the desk, it also asks about each listed key. If one has not joined, it reads the whole chain again,
and the heir keeps up to one record for each such key and 128 old transitions, and one for each such payment.
