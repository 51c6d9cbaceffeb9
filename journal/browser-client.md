# The browser client

A wallet shares its key between tabs and devices, is closed without warning, and makes a few writes a day. The Go writer is built for the
opposite: one long process with a pipeline of transitions.

## A claim before every write

The browser client does not port that pipeline. Each `pay` or `collect` claims the chain, rebuilds the balances from the last checkpoint, and submits
one transition at a time. The claim settles whatever an earlier tab left in doubt, so the client stores no head and no balances that could go stale.

It costs two more requests: a payment takes 19 ms on loopback, against 5.8 ms from Go. Holding the claim between writes was not built.

## Where a burst's time went

The first version (967c047) sent 64 notes at a time at a fiftieth of Go's rate. The guess was that notes left one by one, so that few shared a
signature to verify. Each row is one run of `TestWalletSpeed`, on a busy machine.

| version | 64 at a time, notes/s | one at a time, p50 |
| --- | --- | --- |
| One synced IndexedDB transaction for each write | 161 and 175 | 14.7 and 8.9 ms |
| The same, holding each frame for 20 ms to fill it | 268 | 31.8 ms |
| No disk at all, as a bound | 919 | 6.8 ms |
| Writes that come during a sync share the next one | 521, 602 and 656 | 11.5, 10.2 and 10.4 ms |

The guess was mostly wrong: the two syncs for each note, which IndexedDB runs one after another, were the limit. Sharing them keeps every note on disk
before its first try, and delays no lone write.

## A payment in doubt is drafted again

The first version stored a payment's signed transition, and a retry sent the same bytes. If another write had taken its number, the payment was
refused for good, and two browsers that paid at once told their user "another transition was committed in its place".

Chains now record ids. So a retry claims the chain, looks for its id there, and drafts a new transition if it is missing: after the claim, the old one
can never commit. A write that another device overtakes does the same by itself, up to six times. In `TestTwoBrowsersTakeTurnsWithOneKey`, ten
payments from two devices at once are all saved, and the id that they share pays once. The price is that the note id of a payment in doubt may change.

Sending the old bytes while their number is free would have kept that id. It was dropped because a transition that the first release stored
has no tags, so its payment could not be credited if it came back.

## The register

A writer needs every edit since transition 1. The client holds the register in memory, and stores it as one value every 32 transitions, so a reload
reads a short tail. One row for each record was not built: a wallet makes a few writes a day. The first write on a new device reads the whole chain.

`takeOverDesk` is gone. A desk's chain now records what it owes each wallet, and which consumed notes operators keep. A browser that wrote it
would have to repeat all of a desk's rules, or strand wallets' money.

## Busy operators

`Overloaded` used to be one more refusal: the client shunned that operator and dialled the next, so a busy network got five sockets from each wallet.
A request now stays, and all requests to that operator share one wait. With an operator that is always busy and names no wait, a 5 s request makes
at most 9 attempts on one socket, which `outcomes.test.ts` holds it to on a fake clock. It was not measured under a real overload.
