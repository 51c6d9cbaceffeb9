# Trades at tellers

## The problem

The product had only one-way payments. Whoever paid first could end with nothing, a quote could not be withdrawn, and an offline desk held a customer's money without limit.
The design makes an offer a reserve at a teller, which fills it in one transition. A model of it had passed 100,000 seeds, but left out the close, two treasuries and lost disks.
This entry has what changed when it was built, and why. docs/internals/tellers.md has the rules as they are.

## Rules that changed

| The design | Now | Why |
| --- | --- | --- |
| Ending an offer only stops fills, and a duty releases it once the mailbox has room. | Whatever ends an offer releases it in that step, and the return is held if need be. | The design avoided held returns because two for one note had the same key. `hold` has since taken the next free key. So there is no state "ended, not released", and no later list can revive an offer. |
| A wallet's take makes 4 notes. | 3. One advice has both legs, and the account's number rises by two. | It then costs the nodes what a purchase does. A repeat also tells of both legs again, where a lost second advice would have stayed lost. |
| A wallet cancels by repeating the offer's order with a flag. | A `Cancel` names only the `Ref`. | Another device, or `cancel --id`, does not know the terms. The answer also needs a ticket of its own, or the wait finds the offer's old verdict first and pauses. |
| An inquiry may name a maker. | A `Look`, answered by an `Offers`. | An inquiry opens an account, and a desk discards advices. So desks could not have seen prices, and a look would have made a stranger's credits final. |
| A list binds each offer with a lower stamp, by number and index. | It binds only offers of earlier transitions. | **This was unsafe.** A writer drafts lists before payments, and seals payments first. So a list that knew nothing of a new offer had the higher index, and would have ended it. Found by reading. |
| A list names each `Ref`. | It names 4 bytes of it, and codes each expiry by its distance from the last. | 8 bytes an offer in place of 25. The desk refuses a new offer whose 4 bytes it has in use. |
| A desk may have 64 offers at each teller. | 64 in all. | One short record then finds all of a desk's offers. Only offers for one taker could have used the rest. |
| An offer's expiry is one of its terms. | The id covers its life, and the slip has the time of each try. | Otherwise no repeat of `--expires 8h` has the same terms. |
| A host rebuilds its queue of expiries from the register. | The queue is in the register, and a host reads its first key four times a second. | A rebuild would read every offer at each dropped transition. A later expiry does not move the key, so repricing each second rewrites nothing. |
| `reconcile` ends all offers, and forgets the lists. | An offer has ended once the chain has a later mark. Lists stay. | **This was unsafe.** A teller may answer for a recovery alone, without `reconcile`, and may still have lost a wallet's cancel. I first built the design's way, and found this in review. Stamps cannot repeat, since a desk skips the numbers that a teller has seen. |
| A desk's leg is a return with the reason `Traded`. | Any return about a trade has the tail, and the library calls fills and releases kinds of their own. | A refused take and a release must be told from a payment that came back. A program that treats each return as a refund would have misread fills. An outsider's return with a tail is dropped. |

`desk recover` first sent its empty lists itself, and failed if they had no room. The test of a recovery on full disks showed that, and a thief could have caused it.
Now the recovery tries once, and the new key's writers go on trying with each transition that consumes notes. Low disks take those, and would refuse a statement of policy that had outputs.

A list for a full mailbox is skipped, and not held. A held one would get its stamp when it left, and outrank a newer one.

## After a recovery

The design said only that a teller "books surviving fills against their offers". Three things made that hard. All fills of an offer share its `Ref`, so survivors needed a name of their own.
A fill between two desks has two legs, of which either may survive. And the notes that brought the money may come again after the legs have left.

I first meant to book each leg by itself, and to pay the missing ones at the end. That needs a list of open fills, and fails for a late listing.
The rule that won uses what was there. One leg makes the whole fill again, and holds both desks' legs. The old rule then drops a return that has survived, when it is next sent. The other leaves.
It also covers a leg that was held before the lost transitions, since that has the same key.

What stays open: if a teller gives up on a desk's listing and that comes only after new transitions have taken the numbers, its returns are not rebooked. That is so for all returns.
An offer or a take whose note the operators have lost is lost as a payment's note is.

## Options for the teller's records

| Option | Cost | |
| --- | --- | --- |
| One record for all of a maker's offers | Each fill decodes and writes up to 6 KB, and each transition has that for 60 desks. | By estimate. Not built. |
| A record for each offer, rewritten by each list | 110 bytes an offer for each list, at each teller | Likewise |
| A record for each offer, and the list beside them | A fill writes about 110 bytes, and a list itself. Each take decodes the list. | Chosen |

## Figures

All are from four shared cores of a busy machine, so only the counts are exact.

| What | Before | After |
| --- | --- | --- |
| `BenchmarkOrders`, three runs each, alternately | 7.7, 9.1, 10.2 µs; 26 allocations; 121 bytes of change | 6.0, 9.0, 9.3 µs; 26; 121 |
| `BenchmarkTakes`, of the last of 64 offers in a list | | 13.2, 13.9, 18.8 µs; 45 allocations |
| `BenchmarkBacklog`, one teller and three nodes in one process, 20,000 accounts, two runs | | 10,100 and 14,000 orders a second |
| The same with `-takes`, all of one offer | | 13,700 and 13,400 takes a second |

So one teller alone drains more takes of one offer than eight must share. The rules are not where a take's time goes, and I left the list's decoding as it is.
One cost was found by reading: each leg had its desk look for a refund under the leg's `Ref`, which searches the archive at a desk that started from one. Legs now skip that.

## The simulator

The oracle is the model's, on the real rules. It works out each fill and release from what the teller has consumed, and fails a refusal that nothing explains too.
3,000 seeds with trades, tills and controls passed, and 750 in which keys also change their roles. Only three takes a seed were filled there, so takes now aim at open offers, which gives thirteen. Of those, only the default 75 seeds were run. The twin that loses transitions rebooks desks' offers, takes and fills. Sales of wallets' offers are rebooked only in a test on real nodes.
The rules passed at the first run, which proved little until the breaks did: all 26 are caught, and they include the model's 20 that concern trades.
The one failure was the harness's. An owner who was cashing out drew a stale guard four times running, and the teller rightly refused each.
