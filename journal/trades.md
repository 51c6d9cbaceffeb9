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

A teller that gives up on a desk's listing [keeps what that desk's trades may need](reconciling.md#a-teller-that-gives-up-on-a-desk).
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

## An independent check

Somebody who wrote none of it traded from the manual, on real processes: five operators, four tellers on two hosts, four desks and six wallets. Three desks used the API, one desk and five wallets the commands, and one wallet the page in Chromium.
Two desks repriced twice a second, and makers cancelled while others took. Every few seconds a host or a desk was killed, a host was frozen, two operators were killed, or two or three were frozen.

A checker of its own kept every answer, and repeated every id at the end. It demanded one verdict for each id, a quoted price and the least, both legs under one id in both statements, no fill of a take begun after its offer's cancel was saved,
the page's words equal to its statement, each balance equal to the sum of the verdicts, and a close at the deposits. The figures are counts, from four shared cores.

| Program | Seconds | Faults | Takes | First in doubt | Filled | Filled on the page | Offers | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| As built | 60 | 12 | 1,738 | 7 | 574 | 6 | 89 | 0 |
| As built | 130 | 23 | 3,598 | 34 | 1,904 | 15 | 175 | 0 |
| With the first fixes | 70 | 12 | 1,949 | 33 | 1,105 | 11 | 94 | 0 |
| With all the fixes | 50 | 8 | 1,278 | 13 | 642 | 7 | 60 | 0 |

Faults found nothing. Reading did, and each find but the last was then shown on the unchanged commands:

| What was false | Why | Now |
| --- | --- | --- |
| A desk's take from a desk that had just joined was refused as unknown, or was filled and its exact repeat was called another payment, with the advice to choose a new id. | A take's teller depends on whether the maker is in the roster, which a running desk reads every 2 s. The id's digest covered that teller. | A desk reads the roster for a maker that it does not know, which costs a take of a wallet's offer one read. The digest leaves the teller out, and a repeat looks for the note where the chain says that it went. |
| An expired offer was "repriced", and with a new life was listed as open. | The desk went by its records, and had not received the releases. | It goes by the expiry too. |
| A wallet's `cancel` with the id of a filled take or a payment said "cancelled". | A teller's verdict does not say what kind of order it was for. | If nothing is released, both clients read the advices, and refuse. |
| `reconcile` and the runbook said that rows can come later. For a teller's lost trades they cannot. | Only the internals said so. | Both warn, before and after `--give-up`. The gap itself stays. |

These held: amounts of 2^64 − 1, links edited to another asset or treasury, a frozen and a limited wallet, a wallet of two treasuries, stale and empty state folders, a desk that runs elsewhere, a recovered key that repeats a take, a hand-over, and ids shared with `pay`.
A maker with a full mailbox sells 256 times more, since operators keep that many notes for it, and then takes are refused. Its cancel stayed in doubt for some ten seconds while those notes came, and then released the right amount.

**Two wrong guesses.** I had the commands reserve a desk's trade id against `send`, as `pay` does. That record has other terms than the writer's, so a desk that had ever sent a message under an id could have made no trade.
And it was not needed: the chain already refuses the message, which a test now shows. Then the digest's fix passed three times by luck. The search for a lost note still used the repeat's teller, and one of its two guesses is right half the time.

Left as it is: a repeat of `offer` says "offered" after the offer has ended, as the first outcome. A wallet's `cancel` of a drawn id that made no offer is saved, since it closes that id.
An extension that a teller reads after the old expiry is too late, and the desk learns that only from the release.
