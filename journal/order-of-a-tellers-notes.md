# What a teller's mailbox had is booked before a later order

**The problem.** A teller booked its notes in one replica's order of arrival, and a desk said "saved" at its own commit. Testers showed both gaps on real processes.
After a partition a thief bought 50,000 EUR for 5 USD, seconds after `desk recover`. A take got a price that had been replaced 12 s before. A saved offer was refused as ended.

**The rule** has three parts, and each alone leaves a hole.

1. **The desk.** An offer, a list, a hand-over and a key's replacement are saved once the tellers' mailboxes have the notes (`AwaitArrival`).
2. **The node.** A follower's pass does not end between an order and a note that was saved before it.
3. **The teller.** Orders wait for the end of their pass (`money.WaitsItsTurn`, `booking.Usher`).

**A wrong guess.** The plan took it that "a pass has all that was saved before it began". That holds only for a first pass. A follower's later ones skip the survey,
and are cut short at a run that is not known to be on a majority. So a replica that came back from a partition served a new order, or one repaired lane, as a whole pass.
Two scenarios in `traps/order_test.go` show that. A replica now surveys once after each repair and each silence of a peer, and cuts no pass among repaired runs.
The first try cut such a pass at the last repaired run, and 4 of 300 seeds then skipped a note, since that pass ended with no more to come. A pass is now cut at once, or not at all.
A barrier that repairs for over 100 ms is repeated while each takes under half of the last.

**Options.**

| option | why not |
| --- | --- |
| Sort by time | A direct note's time is its sender's word. |
| A survey for every pass | A round trip on each purchase, and eight messages for each poll. The news was built to save those. |
| A survey at least twice a second | The same round trip for any wallet that pays alone |
| A mark on the pages that came by repair | A teller that is merely behind would hold nothing, but every client would have to learn a new page. |
| Search the teller's mailbox for the list | That reads the whole backlog. The desk's own shard knows which outputs are left, and one call covers a transition. |
| Have the teller ask for the maker's key at each take | A barrier for each take. It is the only way to end a stolen key's offers while disks take no note. |

**Cost.** It is reasoned, and not timed: on three shared cores, `trades-two-lost` and `wallets-two-lost` did not get past their wages in two minutes, with or without the change.
- In steady use a pass is one page. Nothing waits, and the page is only sorted in two.
- A teller that is several pages behind books a pass's orders after its credits. Past 8 MiB of orders it opens the rest twice.
- An offer or a repricing takes the delivery of its notes, and one or more calls.
- `desk recover` exits with 4 while a teller cannot be told, as on full disks. It writes the new key all the same.

**What is left.**
- An order that is made within a barrier's time of a price could pass it, at a replica that is being repaired. [That is fixed for takes](bugs/a-take-passes-a-price-during-a-repair.md).
- A new price may pass an older take, which had no verdict yet.
- Wages are saved at the desk's commit, so an order could pass those that were still on their way. [That is fixed](bugs/an-order-passes-its-wages.md).
- `keepPace` still takes a transition's last source for its newest. That errs by part of one page, and to look up every source would cost each replica a search for each order.
- A pass that starts again, at another operator or after a dropped transition, must reach its end before any further order is booked.
