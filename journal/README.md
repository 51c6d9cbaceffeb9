# The journal

Each entry records one design decision: the problem, the options that were tried, what failed, and why one was chosen. An entry
describes the code of its time. [The manual](../README.md#the-manual) describes today's.

## Read these first

1. [lanes-and-terms](lanes-and-terms.md): why there is no leader
2. [catch-up](catch-up.md): how a node that has lost its disk may vote again
3. [simulator](simulator.md): how the protocol is tested, and what that found
4. [tellers](tellers.md): why wallets' money moved from the desks to tellers
5. [one-id-one-note](one-id-one-note.md): why a repeat never pays twice
6. [trades](trades.md): how both legs are paid while the maker is offline
7. [overload](overload.md): how the network collapsed, and what stopped that
8. [many-loops](many-loops.md): how one node came to use many cores
9. [real-day-faster](real-day-faster.md): what binds at 40,000 payments a second
10. [independent-check](independent-check.md): how the promises are checked from outside

The rest are for looking up, by subject.

## The design

- [prior-work](prior-work.md): What earlier systems got right, and what they warn of
- [lanes-and-terms](lanes-and-terms.md): Replication without an election
- [rival-writers](rival-writers.md): Two writers that fight over one chain
- [only-a-record-refuses](only-a-record-refuses.md): Why no folder, draft or tab says "refused" by itself
- [spent-set](spent-set.md): Remembering which notes are consumed
- [simulator](simulator.md): The simulator, and the faults that it found

## Failures and recovery

- [catch-up](catch-up.md): How a node with a lost or old disk comes back
- [reboots](reboots.md): Telling a rebooted disk from an old copy of it
- [old-disks](old-disks.md): Why three old disks cannot always be told from a power cut
- [lost-operators](lost-operators.md): Operators that are far apart, are lost, and return
- [seats](seats.md): Replacing an operator or its key
- [one-version](one-version.md): One version at a time, the order of an upgrade, and a retired node's index
- [upgrade-by-three](upgrade-by-three.md): Why the old nodes are killed
- [control-writes](control-writes.md): Room for control writes on low disks
- [slow-machines](slow-machines.md): Faults that showed only on a slow machine
- [reconciling](reconciling.md): A recovery stops each payer once
- [misleading-answers](misleading-answers.md): Seven answers put right, and two that resist
- [guards-read-packs](guards-read-packs.md): How much of an archive a guard reads
- [recovery-mark](recovery-mark.md): The mark of a recovery
- [marks-by-three](marks-by-three.md): Why a mark takes three operators
- [left-out-copies](left-out-copies.md): How it finds that when no other disk has voted for its operator
- [eras](eras.md): Why such a copy cannot outrank its restored peers
- [given-up-copies](given-up-copies.md): How a replica finds that a recovery gave its copy up

## Money, desks and wallets

- [crediting-notes](crediting-notes.md): Whose notes a desk believes
- [retail-money](retail-money.md): Money that a wallet can spend at any desk
- [tellers](tellers.md): The tellers' rules, and what attacked them
- [sign-of-use](sign-of-use.md): How a teller learns that a wallet is in use
- [tellers-review](tellers-review.md): A model's review of those rules
- [withdrawing](withdrawing.md): What the page does with a payment that nobody waits for
- [dating](dating.md): Which period a row belongs to, under a wrong clock
- [writer-on-rules](writer-on-rules.md): How one writer drives those rules as a desk, a teller or a lone key
- [teller-hosts](teller-hosts.md): Setting tellers up, bounding their folders, and timing their takeovers
- [orders](orders.md): A wallet's order, and the wait for its verdict
- [whole-looks](whole-looks.md): What a wallet may decide by part of its mailbox
- [browser-with-tellers](browser-with-tellers.md): What the TypeScript client's promises rest on, and the page's offline copy
- [lines](lines.md): One exchange for each pair of keys, and why that is safe
- [losses](losses.md): The last known losses of money, and what cannot be mended
- [closing-the-books](closing-the-books.md): Why a close that passes is true, with the range proof's argument
- [till](till.md): Requests, refunds, payout files and controls
- [trades](trades.md): Trades at tellers, and what changed from their design
- [recovery-words](recovery-words.md): How a wallet changes its key and keeps its address
- [bank-service](bank-service.md): A bank is a service
- [trades-in-use](trades-in-use.md): The commands, the API and the benchmark of trades
- [trades-browser](trades-browser.md): How a deal survives a reload, and why the page never shows a link's price
- [folders](folders.md): Small folders for desks, and questions that do not read the whole chain
- [sweep](sweep.md): Moving the old money to the tellers
- [slips](slips.md): Four ways to seal the tellers' notes, timed
- [totals-and-defaults](totals-and-defaults.md): A treasury's total, and safe founding
- [one-id-one-note](one-id-one-note.md): One id means one note, on any machine
- [idempotency-across-takeover](idempotency-across-takeover.md): Ids that survive a standby's takeover
- [unhandled-notes](unhandled-notes.md): Keeping consumed notes until a desk's software has handled them
- [desk-service](desk-service.md): Running a desk as a service
- [desks-and-keys](desks-and-keys.md): Desks that join, leave and change keys
- [leaving](leaving.md): A desk leaves without losing money
- [farewell](farewell.md): A removal names the leaver's head
- [banks](banks.md): Why the roster names the banks
- [own-money](own-money.md): The limits that dropped a treasury's own money
- [old-money](old-money.md): Converting old chains once, suspense, and what was never recorded
- [movements](movements.md): What a chain records of each movement, and what that costs
- [spelling-of-ids](spelling-of-ids.md): Why invisible characters in an id are rejected
- [only-operators-say-saved](only-operators-say-saved.md): Asking the operators for a note by its id
- [admitted-losses](admitted-losses.md): Three losses that the manual admits
- [never-recorded](never-recorded.md): What earlier releases never recorded
- [cashing-out](cashing-out.md): Ending each simulated run with a cash-out
- [half-recovered-payments](half-recovered-payments.md): A recovery that keeps half of a payment
- [stolen-keys](stolen-keys.md): What a stolen desk key can still sign
- [one-customer](one-customer.md): What one customer, or one outage, could do to a desk
- [directory](directory.md): Who signs the desks' names
- [wallet-writes](wallet-writes.md): Fewer round trips for a wallet's write
- [browser-client](browser-client.md): The TypeScript client
- [phones](phones.md): The TypeScript client pays by POST
- [pages](pages.md): The wallet page and the live page
- [commands-say-what-they-do](commands-say-what-they-do.md): Commands that did less, or more, than they were asked
- [every-change-is-advised](every-change-is-advised.md): No account changes without its advice
- [guarded-orders](guarded-orders.md): Two browsers, one purchase
- [late-notes](late-notes.md): Old notes are given late
- [limits-of-access](limits-of-access.md): The limits of access that stay
- [network-time](network-time.md): One clock, and periods that end
- [unproved-old-money](unproved-old-money.md): Old money that no record proves is called unproved
- [wallets-guess-nothing](wallets-guess-nothing.md): A wallet guesses nothing

## Operating a network

- [operations](operations.md): Revoking tokens, and watching a network
- [revocations](revocations.md): Revocations live in the store, and only voters count
- [containers](containers.md): The image, the charts and the checkup
- [durable-counter](durable-counter.md): Why a matching durable counter asks its peers first
- [balancers](balancers.md): Why load balancers check `/routez`
- [sign-up](sign-up.md): Tokens for two million wallets
- [resources](resources.md): Bounding what a client can make a node keep
- [placement](placement.md): Which of an operator's nodes holds a shard
- [placement-by-load](placement-by-load.md): Moving shards by their load
- [separate-machines](separate-machines.md): Long runs, lost operators and slow disks on separate machines, and a catch-up that never ended
- [scale](scale.md): What many nodes cost
- [loops-as-one-node](loops-as-one-node.md): Showing several loops as one node

## Overload

- [overload](overload.md): How the network collapsed, and the protocol's fixes
- [admission](admission.md): A node's queue of requests
- [credits](credits.md): Flow control between nodes
- [windows](windows.md): Flow control between clients and nodes
- [sizes](sizes.md): Transitions and uploads on a narrow line
- [laggards](laggards.md): A majority that needs a slow peer, and loads that did not recover
- [client-core](client-core.md): The client's state machines and retries
- [hedging](hedging.md): When a client turns to another operator
- [payday](payday.md): A burst of payments to absent wallets

## Speed and storage

- [speed](speed.md): Each step from the first working version, with its gain
- [data-path](data-path.md): A node's sockets and memory, and the hardware's limits
- [collections](collections.md): The garbage collector, which sets the rate held
- [cost-of-fixes](cost-of-fixes.md): The peak before and after the fixes under [Bugs](#bugs)
- [cases-rerun](cases-rerun.md): The cases of the known bugs, and 100,000 seeds, after those fixes
- [rows](rows.md): Every run behind the current figures
- [loop](loop.md): The main loop, and a store that ages
- [cheap-transitions](cheap-transitions.md): The cost of a transition
- [transport](transport.md): WebSocket frames over TLS
- [visits](visits.md): The roofline of a visit, and a cheaper opening
- [surge](surge.md): Why a surge of ten seconds lasted a minute
- [storm](storm.md): Why a full link stayed full
- [storage](storage.md): A log in front of Pebble
- [segments](segments.md): The files in which notes wait
- [gateways](gateways.md): A gateway against the same cores, and the roofline of a connection
- [cheap-members](cheap-members.md): What a desk and a teller spend on a payment
- [frozen-nodes](frozen-nodes.md): One test for a frozen peer, and a set-up that looked like a hang
- [cheap-payments](cheap-payments.md): What a wallet's payment costs the nodes
- [needed-laggard](needed-laggard.md): Where the time goes when the majority needs a laggard
- [peak](peak.md): What the load's own collector did to the peak, and why collections stopped a node
- [slow-disks](slow-disks.md): Writing a note once on a slow disk
- [ageing](ageing.md): Wallets' history, and the archive's bytes
- [real-day](real-day.md): The real day on separate machines: the rate grows with nodes, and two lost operators overload it at 15,000 a second
- [release](release.md): The last check of the fifth release: each run, and what the testers found
- [the-hour](the-hour.md): A share of the real day, for an hour
- [catalog](catalog.md): Notes that wait by the million
- [skipping](skipping.md): Voting without a chain's past, with its argument and model
- [whole-copies](whole-copies.md): Who holds a whole copy
- [limits-of-copies](limits-of-copies.md): What no protocol can save
- [reusing-packs](reusing-packs.md): A new store takes over the old one's packs
- [islands](islands.md): Keeping only the blocks that still wait in the store
- [tiers](tiers.md): Moving old history to an archive, small files and dead lanes
- [calls-of-a-visit](calls-of-a-visit.md): The calls of a wallet's visit
- [less-as-it-ages](less-as-it-ages.md): What a payment costs an aged store
- [many-loops](many-loops.md): Many loops in one node
- [memory-limits](memory-limits.md): Keeping nodes and desks within their memory
- [full-loops](full-loops.md): What binds a node with many loops
- [sealed-visits](sealed-visits.md): HPKE to a key in memory, against a pass inside TLS
- [always-ask](always-ask.md): Why no write leaves before the door has answered, and what a wallet does about silence
- [datagram-visits](datagram-visits.md): Six packets a purchase, and why the order is not in the first
- [fewer-bytes](fewer-bytes.md): Where a payment's bytes go, and links that recall outputs
- [seen-advices](seen-advices.md): A fetch that skips what its wallet has seen
- [push](push.md): Telling readers, in place of asking
- [returns](returns.md): What operators that return cost the others
- [staying-apart](staying-apart.md): Why a return cost more than the loss, and when shards may move
- [busiest-shop](busiest-shop.md): Why the busiest shop was the tail
- [pace-of-desks](pace-of-desks.md): Large pages, slow commits, and drains that leave room
- [slow-tellers](slow-tellers.md): Why one slow teller made the tail
- [spread-pass](spread-pass.md): Spreading the archive's pass
- [stale-queues](stale-queues.md): Why writes stop when the majority comes to need a slow operator
- [pay-run](pay-run.md): Why a payday collapses on a full machine
- [crowded-run](crowded-run.md): Stray losses that were taken for a crowd, and Chrome's unanswered transactions
- [hops](hops.md): Where a root's and a write's time goes between far operators
- [cheap-clients](cheap-clients.md): What a wallet's run costs its own machine
- [purchases-first](purchases-first.md): New purchases pass old mail

## Measurements and checks

- [first-tier-costs](first-tier-costs.md): What the fixes of outcomes and trades cost
- [first-tier-leads](first-tier-leads.md): What their testers saw hold, and what nobody has traced
- [baseline](baseline.md): The first working version's figures
- [earlier-runs](earlier-runs.md): Figures that were published for earlier commits
- [measurements](measurements.md): Single measurements of features
- [beyond-capacity](beyond-capacity.md): Measuring a network that is offered too much
- [rate-held](rate-held.md): Finding the highest rate that a network holds
- [benchmarking-a-day](benchmarking-a-day.md): Visits, finite money and history in the benchmark
- [independent-check](independent-check.md): Checking the promises from outside, and upgrades
- [design-review](design-review.md): A model's review of safety, tests and design
- [tellers-at-size](tellers-at-size.md): Tellers in the benchmark, and their first runs at full size
- [replaced/](replaced): Each test that pinned a rule which was replaced, and what now guards its promise
- [quick-ci](quick-ci.md): A CI run of a quarter of an hour
- [thin-load](thin-load.md): A thin load
- [after-the-cures](after-the-cures.md): Payments after the cures of the known losses
- [after-the-loops](after-the-loops.md): Whole workloads after the loops, in turn with the last release
- [after-the-peak](after-the-peak.md): What a peak need not do
- [where-the-time-goes](where-the-time-goes.md): The main job on 26 machines, beside its limits
- [lag-feeds-itself](lag-feeds-itself.md): What a late receipt made each wallet do, and what a wallet waited for with two lost
- [where-the-time-goes-2](where-the-time-goes-2.md): The same after sealed visits and paced orders, and the overload that still lasts
- [where-the-time-goes-3](where-the-time-goes-3.md): The same with datagrams, at 40,000 payments a second
- [after-datagrams](after-datagrams.md): `wallets-two-lost`, in turn with the sixth release
- [returns-at-a-peak](returns-at-a-peak.md): What a return costs at the full peak, and a crowd's first seconds
- [churn-at-size](churn-at-size.md): A thousand nodes at the peak
- [real-day-whole](real-day-whole.md): The whole day, an overload, power cuts and churn on separate machines
- [real-day-faster](real-day-faster.md): The whole day at 40,000 payments a second, and what binds then
- [final-figures](final-figures.md): The last runs on one machine, in turn with the sixth release
- [promises-checked](promises-checked.md): The promises, checked with trades, recovered wallets and sealed visits
- [scripts-rerun](scripts-rerun.md): The testers' 293 scripts after many loops, sealed visits and trades
- [chance-failures](chance-failures.md): Finding the tests that fail by chance

## Bugs

Each says who found the bug, how it showed, its cause, the fix and its test.

- [a-cent-hides-an-unlisted-account](bugs/a-cent-hides-an-unlisted-account.md): A cent in a listed treasury hid a wallet's money in another
- [a-fast-clock-makes-islands-need-an-archive](bugs/a-fast-clock-makes-islands-need-an-archive.md): One note from a fast clock made a laggard need an archive
- [a-killed-collect-never-returns-its-payments](bugs/a-killed-collect-never-returns-its-payments.md): A killed `collect()` never returned its payments
- [a-large-store-delays-its-first-plan](bugs/a-large-store-delays-its-first-plan.md): A node with a large store did nothing for its first 12 s
- [a-long-turn-says-no-majority](bugs/a-long-turn-says-no-majority.md): A node said "no majority" while it was connected to one
- [a-needed-node-never-gets-over-a-small-gap](bugs/a-needed-node-never-gets-over-a-small-gap.md): A node that the majority needed never got over a small gap
- [a-replaced-desk-gives-its-old-balance](bugs/a-replaced-desk-gives-its-old-balance.md): A desk that was cut off gave its old balance
- [a-replaced-host-is-slow-to-take-over](bugs/a-replaced-host-is-slow-to-take-over.md): A teller's host that had been replaced was slow to take over
- [a-retired-node-is-listed-again](bugs/a-retired-node-is-listed-again.md): A retired node is listed again, and its wiped successor waits for it
- [a-slow-sync-leaves-a-declined-payment-in-doubt](bugs/a-slow-sync-leaves-a-declined-payment-in-doubt.md): A writer's slow sync left a declined payment in doubt
- [a-surge-outlasts-its-cause](bugs/a-surge-outlasts-its-cause.md): A surge outlasted its cause
- [a-sweep-booked-before-its-debit](bugs/a-sweep-booked-before-its-debit.md): A statement counted swept money twice, if the wallet booked the sweep first
- [a-wiped-node-did-not-vote](bugs/a-wiped-node-did-not-vote.md): A wiped node did not vote for 70 s
- [absent-heir-costs-the-shard](bugs/absent-heir-costs-the-shard.md): A move's target that was away for 75 s cost its operator the shard
- [accept-credits-a-fellow-desks-note](bugs/accept-credits-a-fellow-desks-note.md): An `Accept` could credit a fellow desk's direct note
- [accept-from-credits-a-replaced-key](bugs/accept-from-credits-a-replaced-key.md): A Go program that lists a desk with `AcceptFrom` credits its replaced key's deposits
- [accept-makes-a-payout-a-debt](bugs/accept-makes-a-payout-a-debt.md): With an `Accept`, a payout was booked as a debt
- [added-node-frees-no-room](bugs/added-node-frees-no-room.md): Adding a node frees no room on full disks
- [added-node-gets-a-used-index](bugs/added-node-gets-a-used-index.md): An added node got an index that another machine had had
- [alerts-that-did-not-fire](bugs/alerts-that-did-not-fire.md): The alerts missed a wholly full disk, and uncredited notes at a desk's start
- [amount-with-two-separators-pays-too-much](bugs/amount-with-two-separators-pays-too-much.md): An amount with a space and a decimal comma paid a thousand times too much
- [astray-folder-adopts-a-longer-chain](bugs/astray-folder-adopts-a-longer-chain.md): A folder with a lost transition took over a longer chain
- [audit-misses-a-lost-transition](bugs/audit-misses-a-lost-transition.md): An audit passed after a recovery had lost what it audited
- [backdated-notes-stall-a-teller](bugs/backdated-notes-stall-a-teller.md): A stranger's backdated notes stalled a teller
- [bad-input-is-not-rejected](bugs/bad-input-is-not-rejected.md): Bad input to the TypeScript client threw a TypeError, or ended the process
- [bad-settings-exit-with-1](bugs/bad-settings-exit-with-1.md): Some bad settings exited with 1, and two founding mistakes got the wrong answer
- [balance-bars-a-future-desk](bugs/balance-bars-a-future-desk.md): Reading a balance after a recovery kept a future desk from joining
- [balancer-fills-a-siblings-disk](bugs/balancer-fills-a-siblings-disk.md): A move by load filled a sibling's disk
- [benchmark-changes-a-shared-network](bugs/benchmark-changes-a-shared-network.md): The benchmark changed a network that its clients were reading
- [bounced-payments-count-as-waiting](bugs/bounced-payments-count-as-waiting.md): Bounced payments counted as waiting
- [browser-test-misses-a-button](bugs/browser-test-misses-a-button.md): A browser test's click had no effect, once
- [busy-and-outage-are-confused](bugs/busy-and-outage-are-confused.md): A burst was called an outage, and an outage was called busy
- [busy-node-outgrows-its-gib](bugs/busy-node-outgrows-its-gib.md): A busy node outgrew its 1 GiB
- [caches-answer-for-their-sources](bugs/caches-answer-for-their-sources.md): Caches answered for their sources
- [carried-debt-is-counted-twice](bugs/carried-debt-is-counted-twice.md): A wallet counts a carried debt twice, and its payment comes back (open)
- [carry-over-forgets-a-desk-that-left](bugs/carry-over-forgets-a-desk-that-left.md): A carry-over without the tally of a desk that had left created money
- [carry-over-inflates-the-total](bugs/carry-over-inflates-the-total.md): Money that one wallet paid another under the first release stays owed to the first
- [carry-over-nets-an-earlier-deposit](bugs/carry-over-nets-an-earlier-deposit.md): The carry-over stranded money that a desk paid after the wallet had paid in
- [carry-over-refuses-itself](bugs/carry-over-refuses-itself.md): `desk carry-over` overloaded its own writer, and no repeat finished it
- [cash-out-from-the-wrong-treasury](bugs/cash-out-from-the-wrong-treasury.md): A cash-out came from the wrong treasury
- [chain-fetched-twice](bugs/chain-fetched-twice.md): A catch-up could fetch a long chain twice
- [chain-reads-stall-writes](bugs/chain-reads-stall-writes.md): Reads of headers stalled other clients' writes
- [charts-under-kubernetes-rules](bugs/charts-under-kubernetes-rules.md): The charts broke under Kubernetes' own rules
- [checkup-misses-an-archive-in-the-data-folder](bugs/checkup-misses-an-archive-in-the-data-folder.md): `checkup` missed an archive that a link put in the data folder
- [clean-stop-hangs-an-old-upgrade](bugs/clean-stop-hangs-an-old-upgrade.md): Clean stops hang an upgrade from the nodes' protocol 2
- [clients-miss-the-one-good-operator](bugs/clients-miss-the-one-good-operator.md): Clients missed the one operator that reached a majority
- [closed-desks-heir-takes-a-bounce](bugs/closed-desks-heir-takes-a-bounce.md): A closed desk's heir could take a payment that would have come back
- [closed-mailbox-fills-and-swallows-payments](bugs/closed-mailbox-fills-and-swallows-payments.md): A closed mailbox filled, and then swallowed payments
- [collect-gives-a-payment-again](bugs/collect-gives-a-payment-again.md): Go's `Collect` gave one payment again and again
- [compared-folder-keeps-a-lost-debt](bugs/compared-folder-keeps-a-lost-debt.md): A folder that `2215f96` had compared kept the debts of lost transitions
- [consumed-advice-hides-an-unlisted-account](bugs/consumed-advice-hides-an-unlisted-account.md): Another treasury's network file showed no money after `receive`
- [consumed-space-returns-slowly](bugs/consumed-space-returns-slowly.md): Consumed space took a minute to return
- [cramped-disks-never-mend](bugs/cramped-disks-never-mend.md): A disk near its reserve never fetched the history that it had missed
- [crash-between-stops-in-turn](bugs/crash-between-stops-in-turn.md): A crash between clean stops kept the last three from resuming
- [crash-hangs-on-an-unread-log](bugs/crash-hangs-on-an-unread-log.md): A node that crashed while nothing read its log never ended
- [crash-looks-like-a-bad-setting](bugs/crash-looks-like-a-bad-setting.md): A crash ended with the status of a bad setting
- [cures-without-tests](bugs/cures-without-tests.md): Five cures of stalls had no test of their own
- [cut-off-desk-gives-old-events-as-whole](bugs/cut-off-desk-gives-old-events-as-whole.md): A desk that was cut off listed its events as if they were all
- [cut-off-node-takes-a-revoked-token](bugs/cut-off-node-takes-a-revoked-token.md): A node that was cut off took a revoked token
- [cut-off-operator-counts-as-whole](bugs/cut-off-operator-counts-as-whole.md): An operator that was back from a cut counted as a whole copy with nothing fetched
- [cut-short-clear-collects-twice](bugs/cut-short-clear-collects-twice.md): A clearing that was cut short gave each payment twice
- [cut-siblings-spoil-their-shards](bugs/cut-siblings-spoil-their-shards.md): Siblings whose gossip was cut spoiled all their shards
- [damaged-copy-blocks-the-catch-up](bugs/damaged-copy-blocks-the-catch-up.md): One flipped byte on a disk that was over half full ended a node's voting
- [damaged-handovers-doubt-every-start](bugs/damaged-handovers-doubt-every-start.md): A damaged file of handovers put a node in doubt at every start
- [damaged-list-revives-a-token](bugs/damaged-list-revives-a-token.md): A damaged or old list of revocations revived a token
- [dead-node-blocks-a-cold-start](bugs/dead-node-blocks-a-cold-start.md): One dead machine stops half the shards after a general power cut
- [dead-writers-clock-stops-a-standby](bugs/dead-writers-clock-stops-a-standby.md): A dead desk's clock stops its standby
- [declined-bytes-cost-nothing](bugs/declined-bytes-cost-nothing.md): A token did not pay for declined bytes, pings or approvals
- [declined-bytes-fill-memory](bugs/declined-bytes-fill-memory.md): A small note kept its whole frame in memory
- [denied-recall-blames-a-silent-teller](bugs/denied-recall-blames-a-silent-teller.md): A recall that the payer's home denied ended in doubt
- [deposit-to-an-abandoned-desk-stays-in-doubt](bugs/deposit-to-an-abandoned-desk-stays-in-doubt.md): A saved deposit to an abandoned desk stayed in doubt
- [desk-and-reconcile-move-one-folder](bugs/desk-and-reconcile-move-one-folder.md): A waiting desk and `reconcile` moved one folder at once
- [desk-announcements-go-wrong](bugs/desk-announcements-go-wrong.md): The record of where a desk runs went wrong
- [desk-starts-during-its-first-message](bugs/desk-starts-during-its-first-message.md): One id was saved as a message and as a payment
- [desk-still-pays-a-messages-id](bugs/desk-still-pays-a-messages-id.md): A desk still paid under the id of an earlier release's message
- [desk-that-left-is-told-it-has-joined](bugs/desk-that-left-is-told-it-has-joined.md): `account join` told a desk that had left that it had joined
- [desks-thief-stops-every-close](bugs/desks-thief-stops-every-close.md): A desk's replaced key stopped every close
- [dev-start-starts-no-node](bugs/dev-start-starts-no-node.md): `dev start` exited with 0, and left no node
- [direct-note-in-the-moment-of-closing](bugs/direct-note-in-the-moment-of-closing.md): A direct note that was saved as its desk closed was never consumed
- [direct-note-to-a-leaver-is-never-consumed](bugs/direct-note-to-a-leaver-is-never-consumed.md): A direct note to a leaving desk was never consumed
- [disk-hung-at-start-is-healthy](bugs/disk-hung-at-start-is-healthy.md): A node that started on a hung disk said that it was healthy
- [disk-is-current-misses-moving-shards](bugs/disk-is-current-misses-moving-shards.md): `--disk-is-current` leaves out a shard that was between two nodes
- [doubtful-deposit-to-a-leaver-is-called-saved](bugs/doubtful-deposit-to-a-leaver-is-called-saved.md): A deposit that missed a leaver was called saved
- [earlier-payouts-do-not-come-back](bugs/earlier-payouts-do-not-come-back.md): An heir dropped the payouts of an earlier release
- [edited-seeds-need-restarts](bugs/edited-seeds-need-restarts.md): The manual left a step out of changing an operator's seeds
- [empty-frames-stop-all-writes](bugs/empty-frames-stop-all-writes.md): Empty WebSocket frames stopped all writes, and pings filled the memory
- [empty-node-waits-two-graces](bugs/empty-node-waits-two-graces.md): A node that had lost its disk beside a dead sibling waited two graces
- [empty-page-vouches-for-the-chain](bugs/empty-page-vouches-for-the-chain.md): An empty page vouched for the chain
- [errors-that-name-the-wrong-cause](bugs/errors-that-name-the-wrong-cause.md): Two errors named the wrong cause
- [failed-disk-passes-for-damage](bugs/failed-disk-passes-for-damage.md): A disk that failed as a whole passed for a damaged store
- [failed-fsync-at-start](bugs/failed-fsync-at-start.md): An fsync that failed while a node started was forgotten
- [failed-hand-over-waives-the-limits](bugs/failed-hand-over-waives-the-limits.md): A failed hand-over left a writer without limits
- [failed-question-hides-a-recovery](bugs/failed-question-hides-a-recovery.md): A failed question hid a recovery
- [failing-packs-are-stored-twice](bugs/failing-packs-are-stored-twice.md): Packs that fail for over two minutes are stored twice
- [far-operators-never-pass-the-guards](bugs/far-operators-never-pass-the-guards.md): With many shards and distant operators, the guards never said yes
- [fast-clock-drops-rows-from-statements](bugs/fast-clock-drops-rows-from-statements.md): One moment of a fast clock dropped a day's rows from statements
- [fast-clock-stops-daily-limits](bugs/fast-clock-stops-daily-limits.md): One payment under a fast clock stopped a daily limit from resetting
- [fast-clock-stretches-the-claim-period](bugs/fast-clock-stretches-the-claim-period.md): One moment of a fast clock put a recall off by as much
- [fast-first-payment-empties-a-statement](bugs/fast-first-payment-empties-a-statement.md): One fast payment in the morning emptied that day's statement
- [fast-rows-empty-a-day-unannounced](bugs/fast-rows-empty-a-day-unannounced.md): Fast first rows emptied a short day's statement, with no warning
- [fate-asks-the-wrong-mailbox](bugs/fate-asks-the-wrong-mailbox.md): `fate` asked the wrong mailbox after a rejected repeat
- [fate-believes-a-return-of-spent-money](bugs/fate-believes-a-return-of-spent-money.md): `fate` believed a return of spent money, and `bringsBack` a forged notice
- [fate-beside-a-running-desk-after-a-recovery](bugs/fate-beside-a-running-desk-after-a-recovery.md): After a recovery, `fate` beside a running desk blamed the key, or missed a note
- [fate-calls-a-lost-payment-waiting](bugs/fate-calls-a-lost-payment-waiting.md): After `node recover`, `fate` called a lost payment waiting
- [fate-doubts-another-keys-drawn-id](bugs/fate-doubts-another-keys-drawn-id.md): `fate` calls another key's drawn id "in doubt"
- [fate-elsewhere-doubts-a-refused-note](bugs/fate-elsewhere-doubts-a-refused-note.md): `fate` in another folder called a refused direct note in doubt
- [fate-elsewhere-misses-a-credited-return](bugs/fate-elsewhere-misses-a-credited-return.md): `fate` in another folder called a returned payment consumed
- [fate-hides-a-declined-deposit](bugs/fate-hides-a-declined-deposit.md): `fate` said `consumed` of a declined deposit, with no warning
- [fate-judges-a-batch-by-its-first-payment](bugs/fate-judges-a-batch-by-its-first-payment.md): `fate` in another folder judged a batch by its first payment
- [fate-misses-a-return-through-the-heir](bugs/fate-misses-a-return-through-the-heir.md): `fate` missed a return that came through an heir
- [fate-of-a-deleted-payment](bugs/fate-of-a-deleted-payment.md): `fate` failed for a payment whose history was deleted
- [fate-only-warns-of-a-missed-return](bugs/fate-only-warns-of-a-missed-return.md): `fate` said `consumed` of a note that had come back, and only warned
- [fate-prefers-a-lost-verdict](bugs/fate-prefers-a-lost-verdict.md): `fate` said `arrived` of an order that was lost, and then refused
- [fate-says-consumed-of-a-true-return](bugs/fate-says-consumed-of-a-true-return.md): `fate` said `consumed` of a true return that waited
- [fate-says-returned-of-a-kept-payment](bugs/fate-says-returned-of-a-kept-payment.md): A leaver's `fate` said `returned` of a payment that its payee kept
- [fenced-desk-goes-on-serving](bugs/fenced-desk-goes-on-serving.md): A replaced desk went on serving
- [filled-node-never-frees-consumed-notes](bugs/filled-node-never-frees-consumed-notes.md): A node that notes had filled stayed down after they were consumed
- [first-archiving-fills-the-disks](bugs/first-archiving-fills-the-disks.md): The first archiving after an upgrade filled all five disks
- [first-process-crashes-with-status-2](bugs/first-process-crashes-with-status-2.md): A crash as a container's first process looked like a bad setting
- [first-receive-waits-on-low-disks](bugs/first-receive-waits-on-low-disks.md): A key's first `receive` waited 5 s on low disks
- [first-release-returns](bugs/first-release-returns.md): The return of a payment of the first release was lost
- [an-open-collection-counted-twice](bugs/an-open-collection-counted-twice.md): A collection that the first release left open counted twice
- [some-shards-stay-silent-after-a-clean-reboot](bugs/some-shards-stay-silent-after-a-clean-reboot.md): Some shards stayed silent after a clean reboot with two operators down
- [flaky-heap-test](bugs/flaky-heap-test.md): The heap outgrew its size, and its test failed now and then
- [flipped-bit-in-the-format](bugs/flipped-bit-in-the-format.md): A flipped bit passed for a later format
- [foreign-desks-old-debt-stays-in-the-total](bugs/foreign-desks-old-debt-stays-in-the-total.md): An old debt to another treasury's desk stayed in the total, out of everyone's reach
- [forged-refund-creates-money](bugs/forged-refund-creates-money.md): A forged return made an heir both keep money and owe it
- [frozen-tab-blocks-the-wallet](bugs/frozen-tab-blocks-the-wallet.md): A frozen tab blocked payments in all the others
- [full-disk-counts-as-a-whole-copy](bugs/full-disk-counts-as-a-whole-copy.md): A full disk counted as a whole copy
- [full-disk-wedges-a-desk](bugs/full-disk-wedges-a-desk.md): A desk whose disk was full for a moment never paid again
- [full-disks-block-consuming](bugs/full-disks-block-consuming.md): Two full disks and one crash kept notes from being consumed
- [full-leaver-can-never-leave](bugs/full-leaver-can-never-leave.md): A desk that had handed over could never leave once its mailbox was full
- [full-mailbox-keeps-a-desk-from-leaving](bugs/full-mailbox-keeps-a-desk-from-leaving.md): A stranger's full mailbox kept a desk from leaving
- [full-mailbox-starves-other-returns](bugs/full-mailbox-starves-other-returns.md): One payer's full mailbox held up all other returns
- [gaps-in-the-wallets-latest-fixes](bugs/gaps-in-the-wallets-latest-fixes.md): Two gaps in the fixes of claims and unlisted balances
- [go-repeat-of-a-lost-payment-stays-saved](bugs/go-repeat-of-a-lost-payment-stays-saved.md): A Go writer, a running desk and an old standby called a lost payment `saved`
- [go-wallet-credits-a-replaced-key](bugs/go-wallet-credits-a-replaced-key.md): A Go wallet credited a replaced key that it had listed before its first note
- [guards-count-archives-that-are-gone](bugs/guards-count-archives-that-are-gone.md): The guards counted archives that were gone
- [half-closed-request-gets-no-answer](bugs/half-closed-request-gets-no-answer.md): A half-closed web request got no answer
- [hand-over-leaves-payouts-out](bugs/hand-over-leaves-payouts-out.md): An earlier release's payout was still lost, or went to the wrong party
- [heir-calls-a-sale-unpaid](bugs/heir-calls-a-sale-unpaid.md): An heir called its leaver's sale unpaid
- [heir-drops-a-return-for-a-full-wallet](bugs/heir-drops-a-return-for-a-full-wallet.md): An heir dropped a wallet's money if its mailbox was full
- [heir-keeps-a-wallets-refund](bugs/heir-keeps-a-wallets-refund.md): An heir came to own a wallet's refund
- [heir-keeps-settled-money](bugs/heir-keeps-settled-money.md): An heir kept a returned payment out of suspense as its own
- [heir-misjudges-its-leavers-old-payments](bugs/heir-misjudges-its-leavers-old-payments.md): An heir missed its leaver's old payment, or entered it again
- [heir-waits-behind-a-source-with-no-vote](bugs/heir-waits-behind-a-source-with-no-vote.md): A shard's heir waited for ever behind a node that did not vote
- [heir-with-no-table-spoils-its-shard](bugs/heir-with-no-table-spoils-its-shard.md): An heir that had lost its placement file spoiled its shard
- [held-return-keeps-a-leaver](bugs/held-return-keeps-a-leaver.md): A held return kept a desk that had handed over
- [held-return-replaces-another](bugs/held-return-replaces-another.md): A held return could replace another
- [held-returns-pass-for-sent](bugs/held-returns-pass-for-sent.md): The wallet page calls a held return sent, and offers no way to send it
- [history-fills-a-needed-disk](bugs/history-fills-a-needed-disk.md): One desk's history filled a full disk that the majority needed
- [hole-in-a-state-folder](bugs/hole-in-a-state-folder.md): A state folder with a hole in it paid saved ids again
- [hung-archive-folder-stops-a-start](bugs/hung-archive-folder-stops-a-start.md): A node did not start while its archive's folder hung
- [hung-disk-ignores-a-revocation](bugs/hung-disk-ignores-a-revocation.md): A node whose disk hung took one revocation, and ignored the rest
- [hung-disks-leave-a-new-write-in-doubt](bugs/hung-disks-leave-a-new-write-in-doubt.md): Hung disks leave a new write in doubt that nobody admitted
- [idle-admin-connections-crash-a-node](bugs/idle-admin-connections-crash-a-node.md): Idle connections to the admin port crashed a node
- [ids-do-not-outlast-a-recovery](bugs/ids-do-not-outlast-a-recovery.md): After a recovery, a message's id and a refused id were paid
- [ids-that-do-not-hold-elsewhere](bugs/ids-that-do-not-hold-elsewhere.md): A refused id was paid by another folder
- [inbox-credits-an-unjudged-deposit](bugs/inbox-credits-an-unjudged-deposit.md): The TypeScript inbox showed a deposit as money before it could know
- [interrupted-hand-over-says-nothing](bugs/interrupted-hand-over-says-nothing.md): An interrupted hand-over did not say that the desk was leaving
- [joint-reboot-needs-all-five](bugs/joint-reboot-needs-all-five.md): After a joint reboot or power cut, writes wait for all five
- [kept-notes-lengthen-a-takeover](bugs/kept-notes-lengthen-a-takeover.md): Kept notes made twin desks fence each other for ever
- [killed-collect-loses-its-news](bugs/killed-collect-loses-its-news.md): A killed `Collect` never gave its payments
- [labels-and-inodes-silence-alerts](bugs/labels-and-inodes-silence-alerts.md): A label, or a disk without inodes, silenced alerts
- [large-note-stops-a-slow-wallet-page](bugs/large-note-stops-a-slow-wallet-page.md): One large waiting note still failed a wallet page's payments on a slow line
- [large-transitions-are-copied-again](bugs/large-transitions-are-copied-again.md): Large transitions timed out, and were copied again
- [slow-commits-shrink-the-window](bugs/slow-commits-shrink-the-window.md): Slow commits shrank a writer's window
- [busiest-shop-stays-behind](bugs/busiest-shop-stays-behind.md): The busiest shop stayed a second behind
- [returning-desks-hold-up-tellers](bugs/returning-desks-hold-up-tellers.md): Desks that returned to backlogs held up tellers
- [late-boot-and-one-restore-lose-notes](bugs/late-boot-and-one-restore-lose-notes.md): Late boots and restored disks lost saved notes
- [late-commit-falls-between-two-statements](bugs/late-commit-falls-between-two-statements.md): A payment that was saved late was in neither day's statement
- [later-auditor-calls-sound-books-wrong](bugs/later-auditor-calls-sound-books-wrong.md): An auditor that joined after a desk left called sound books wrong
- [later-member-cannot-repeat-an-apply](bugs/later-member-cannot-repeat-an-apply.md): A member that joined later could not repeat an `apply`
- [leavers-old-money-is-stranded-at-a-teller](bugs/leavers-old-money-is-stranded-at-a-teller.md): A leaver's old money stayed at a teller
- [leavers-saved-id-stays-in-doubt](bugs/leavers-saved-id-stays-in-doubt.md): A saved id stays in doubt once its desk has left
- [leaving-desk-never-answers-a-close](bugs/leaving-desk-never-answers-a-close.md): A desk that had handed over never answered a close
- [leaving-desk-stands-still](bugs/leaving-desk-stands-still.md): A leaving desk stood still for a stale signature, or for full disks
- [listed-desk-vouches-for-a-payer](bugs/listed-desk-vouches-for-a-payer.md): TypeScript gave as verified a payer that was only claimed
- [listed-keys-old-money-spends-a-newer-debt](bugs/listed-keys-old-money-spends-a-newer-debt.md): A listed key's older money drew on a newer debt, and that payment's return was lost
- [live-link-outlives-its-token](bugs/live-link-outlives-its-token.md): A live link outlived the key that had issued its token
- [live-page-calls-unchecked-books-balanced](bugs/live-page-calls-unchecked-books-balanced.md): The live page said that the books balance when they did not
- [live-page-misses-an-outage](bugs/live-page-misses-an-outage.md): The live page said "writes go on" with three operators frozen, and gave smaller false answers
- [live-page-shows-a-false-backlog](bugs/live-page-shows-a-false-backlog.md): An operator that had lost its disk showed a false backlog
- [locked-wallet-leaves-its-key-on-disk](bugs/locked-wallet-leaves-its-key-on-disk.md): The wallet page left its key on the disk in the clear
- [log-reader-stops-a-service](bugs/log-reader-stops-a-service.md): The reader of its log could kill or hang a node or a desk
- [lone-node-waits-for-a-rival](bugs/lone-node-waits-for-a-rival.md): A lone node waited 10 s for a rival that could not exist
- [long-line-behind-a-proxy-loses-its-sockets](bugs/long-line-behind-a-proxy-loses-its-sockets.md): A client on a long line behind a proxy closed its own connections
- [long-outage-wedges-the-network](bugs/long-outage-wedges-the-network.md): A network outage of 90 s stopped writes for good
- [long-run-says-not-ready](bugs/long-run-says-not-ready.md): A node under a long load says "not ready" (partly fixed)
- [lost-advice-pays-from-another-source](bugs/lost-advice-pays-from-another-source.md): A wallet whose advice was lost paid again from its other source
- [lost-disk-forgets-a-signature](bugs/lost-disk-forgets-a-signature.md): An operator that lost its disk signed a rival handover
- [lost-placement-hides-good-replicas](bugs/lost-placement-hides-good-replicas.md): A lost placement file hid good replicas, and empty ones outranked them
- [lost-record-pays-an-order-twice](bugs/lost-record-pays-an-order-twice.md): A wallet's repeat paid again after a recovery
- [low-disks-stop-a-collection](bugs/low-disks-stop-a-collection.md): On low disks a TypeScript wallet could consume nothing
- [low-disks-stop-a-new-desk](bugs/low-disks-stop-a-new-desk.md): On low disks, a key's first start could consume nothing
- [many-assets-stop-every-close](bugs/many-assets-stop-every-close.md): A desk that had once held 1,025 assets stopped every close
- [many-keys-delay-a-return](bugs/many-keys-delay-a-return.md): A forger with many keys delayed other people's returns
- [may-restart-ignores-broken-links](bugs/may-restart-ignores-broken-links.md): The status commands disagreed with what writes did
- [merging-stalls-a-full-disk](bugs/merging-stalls-a-full-disk.md): The merge of small files stalled a full disk
- [message-and-payment-share-an-id](bugs/message-and-payment-share-an-id.md): A desk's message and its payment shared an id
- [messages-evict-an-order](bugs/messages-evict-an-order.md): Other notes pushed out an unhandled order
- [moment-of-full-disk](bugs/moment-of-full-disk.md): A disk that was full for a moment counted as a power cut
- [money-stays-when-its-owner-changes-role](bugs/money-stays-when-its-owner-changes-role.md): Money stayed at a teller for good when its owner became a desk or a bank
- [mute-peer-keeps-a-node-behind](bugs/mute-peer-keeps-a-node-behind.md): A peer that sends no pages keeps a returning node behind for ever
- [needed-slow-operator-stops-payments](bugs/needed-slow-operator-stops-payments.md): Payments stop while the majority needs an operator that is far behind
- [new-holder-is-called-silent](bugs/new-holder-is-called-silent.md): After a handover, a node can go on saying that the new holder does not answer
- [new-holder-never-catches-up](bugs/new-holder-never-catches-up.md): A seat's new holder never caught up
- [new-holder-waits-for-the-old-ones-nodes](bugs/new-holder-waits-for-the-old-ones-nodes.md): A power cut during a replacement stops writes
- [new-wallet-forgets-its-listed-sender](bugs/new-wallet-forgets-its-listed-sender.md): A new wallet forgot the senders that it listed
- [node-fences-a-forgotten-sibling](bugs/node-fences-a-forgotten-sibling.md): A node fenced a sibling that it had forgotten
- [node-outgrows-memory-mib](bugs/node-outgrows-memory-mib.md): A node outgrew `memory_mib` with no overload
- [node-takes-itself-for-replaced](bugs/node-takes-itself-for-replaced.md): A node exits as replaced, though it has no twin
- [old-files-receive-lists-payments-twice](bugs/old-files-receive-lists-payments-twice.md): After a `receive` with an old network file, a statement listed payments twice
- [old-folder-advises-paying-twice](bugs/old-folder-advises-paying-twice.md): The folder that paid advised a repeat of what its payee had
- [old-key-file-lists-a-removed-bank](bugs/old-key-file-lists-a-removed-bank.md): A standby's older key file lists a removed bank again
- [old-money-draws-on-a-newer-debt](bugs/old-money-draws-on-a-newer-debt.md): Money of the first release drew on a newer debt, and that one's return was lost
- [old-payment-waits-for-ever](bugs/old-payment-waits-for-ever.md): `fate` said `waiting` for good of a payment that had arrived
- [old-payout-lets-a-desk-leave-with-no-heir](bugs/old-payout-lets-a-desk-leave-with-no-heir.md): An earlier release's payout, on a chain that this one began, let a desk leave with no heir
- [old-repeat-holds-up-new-orders](bugs/old-repeat-holds-up-new-orders.md): One old repeat held up other wallets' new orders
- [old-return-cancels-the-heirs-debt](bugs/old-return-cancels-the-heirs-debt.md): At an heir, an old payment's return cancelled a newer debt, or did not reach its wallet
- [old-roster-pays-a-removed-bank](bugs/old-roster-pays-a-removed-bank.md): An old list of members paid or credited a removed bank
- [old-standby-keeps-a-lost-debt](bugs/old-standby-keeps-a-lost-debt.md): An earlier release's standby kept the records of lost transitions
- [old-state-folder-still-pays-twice](bugs/old-state-folder-still-pays-twice.md): An earlier release's state folder with a hole in it paid saved ids again
- [old-unhandled-note-slows-a-takeover](bugs/old-unhandled-note-slows-a-takeover.md): One old unhandled note makes a takeover read the whole chain
- [one-cent-hides-an-unlisted-treasury](bugs/one-cent-hides-an-unlisted-treasury.md): One cent hid an unlisted treasury
- [one-dialer-fills-shared-room](bugs/one-dialer-fills-shared-room.md): One party could fill the places of peers, or the room for transitions
- [one-kept-note-holds-all-history-hot](bugs/one-kept-note-holds-all-history-hot.md): One unhandled note held all of a desk's later history in five stores
- [one-lost-block-stops-all-mending](bugs/one-lost-block-stops-all-mending.md): One block that was lost everywhere kept a chain's later history from new disks
- [one-operators-full-counts-for-all](bugs/one-operators-full-counts-for-all.md): One operator's "full" was taken for the word of all
- [one-slow-disk-blocks-reads-elsewhere](bugs/one-slow-disk-blocks-reads-elsewhere.md): One slow disk stopped a wallet's reads at the four healthy operators
- [one-tab-sends-what-another-left](bugs/one-tab-sends-what-another-left.md): One tab sent a note that its user had told another to leave
- [one-token-makes-a-teller-busy](bugs/one-token-makes-a-teller-busy.md): One token's notes made a teller's orders busy
- [one-tokens-reads-hold-up-the-others](bugs/one-tokens-reads-hold-up-the-others.md): One token's reads held up everybody's
- [only-a-check-calls-a-copy-whole](bugs/only-a-check-calls-a-copy-whole.md): A copy was called whole that nobody had checked
- [operators-that-kept-their-disks-deny-a-recovery](bugs/operators-that-kept-their-disks-deny-a-recovery.md): Operators that kept their disks did not tell of a recovery
- [outage-at-start-hides-a-desk](bugs/outage-at-start-hides-a-desk.md): A desk that meets an outage as it starts never announces itself
- [outage-looks-like-another-failure](bugs/outage-looks-like-another-failure.md): An outage looked like a failed audit, an unpaid sale or a fault of the desk
- [outbox-claims-nothing](bugs/outbox-claims-nothing.md): Go's `Outbox.Send` claimed nothing
- [outbox-retry-names-an-unsent-note](bugs/outbox-retry-names-an-unsent-note.md): `outbox retry` named a note that never left
- [overload-case-gave-no-verdict](bugs/overload-case-gave-no-verdict.md): The case of an overloaded node gave no verdict
- [own-heir-multiplies-notes](bugs/own-heir-multiplies-notes.md): A desk that was its own heir had its payments written 280 times
- [own-name-on-loopback-blocks-node-add](bugs/own-name-on-loopback-blocks-node-add.md): `node add` failed where a machine's name maps to loopback
- [packs-that-were-given-up-are-never-read-again](bugs/packs-that-were-given-up-are-never-read-again.md): Packs that a node had given up were never read again
- [page-keeps-arrived-after-a-return](bugs/page-keeps-arrived-after-a-return.md): The wallet page kept "Arrived" for a payment that had come back
- [page-pays-after-no-leave-it](bugs/page-pays-after-no-leave-it.md): The page paid after "No, leave it", and dropped its guard too soon
- [page-says-false-things-of-links](bugs/page-says-false-things-of-links.md): The page kept an old link's amount, and said false things
- [pages-claim-what-they-cannot-know](bugs/pages-claim-what-they-cannot-know.md): The pages paid an abandoned payment, guessed an amount, and reported a false outage
- [paid-drawn-id-is-called-refused](bugs/paid-drawn-id-is-called-refused.md): TypeScript called the repeat of a paid id refused
- [part-of-a-mailbox-decides](bugs/part-of-a-mailbox-decides.md): The start of a mailbox was taken for all of it
- [passed-on-payment-cannot-be-recalled](bugs/passed-on-payment-cannot-be-recalled.md): A payment that a desk passed on could not be recalled
- [pay-elsewhere-fences-a-desk-after-an-outage](bugs/pay-elsewhere-fences-a-desk-after-an-outage.md): `pay` fenced a desk elsewhere when an outage ended
- [pay-repeats-a-payment-in-doubt](bugs/pay-repeats-a-payment-in-doubt.md): `pay` without `--id` repeated a payment in doubt
- [pay-waits-for-the-backlog](bugs/pay-waits-for-the-backlog.md): TypeScript's `pay` waited until a whole backlog was cleared
- [payee-makes-fate-say-returned](bugs/payee-makes-fate-say-returned.md): A payee could make `fate` say `returned` of a payment that it kept
- [paying-a-future-desk-blocks-leaving](bugs/paying-a-future-desk-blocks-leaving.md): Paying a future desk kept its payer from leaving
- [payment-before-joining-is-counted-twice](bugs/payment-before-joining-is-counted-twice.md): A payment to a desk that was joining was counted twice
- [payment-in-doubt-is-never-settled](bugs/payment-in-doubt-is-never-settled.md): A payment in doubt was not stored, so nothing settled it
- [payment-larger-than-the-quota-is-never-delivered](bugs/payment-larger-than-the-quota-is-never-delivered.md): A payment larger than `mailbox_quota` was never delivered
- [payment-to-a-desk-that-joins-late-is-lost](bugs/payment-to-a-desk-that-joins-late-is-lost.md): A payment to a desk that joined after the upgrade vanished
- [payment-to-an-unlisted-teller-is-lost](bugs/payment-to-an-unlisted-teller-is-lost.md): A lone key's payment to a teller that it does not know can be lost
- [payments-fill-full-disks](bugs/payments-fill-full-disks.md): Payments filled disks that were under their floor
- [payout-file-burns-rows-it-could-check](bugs/payout-file-burns-rows-it-could-check.md): A payout file was paid in part, though its bad row could have been found
- [payout-file-has-two-readings](bugs/payout-file-has-two-readings.md): A payout file paid 1 for 1,250, and lost the rows between ditto marks
- [payout-file-pays-1-for-a-million](bugs/payout-file-pays-1-for-a-million.md): A payout file paid 1 for 1,250,000
- [payout-file-pays-again-without-its-id](bugs/payout-file-pays-again-without-its-id.md): A payout file with ids paid again without its `--id`
- [peer-that-cannot-save-blocks-restarts](bugs/peer-that-cannot-save-blocks-restarts.md): A peer that cannot save its revocations keeps restarted nodes from serving
- [polling-events-holds-up-payments](bugs/polling-events-holds-up-payments.md): Programs that polled a desk held up its payments
- [prepare-during-a-claim-blames-a-restore](bugs/prepare-during-a-claim-blames-a-restore.md): A fenced writer blamed a restored network
- [quota-share-never-falls](bugs/quota-share-never-falls.md): A sender's share of a mailbox never fell
- [ready-passes-while-a-sibling-owes-history](bugs/ready-passes-while-a-sibling-owes-history.md): `node ready` passed while a sibling owed the lost disk's history
- [ready-while-cut-off](bugs/ready-while-cut-off.md): A node that took no notes was ready
- [reboot-during-a-move](bugs/reboot-during-a-move.md): A clean reboot during a move left shards with no majority
- [receipt-from-another-folder-denies-the-note](bugs/receipt-from-another-folder-denies-the-note.md): `save receipt` denied a note that another folder had sent
- [receive-fetches-for-ever](bugs/receive-fetches-for-ever.md): `Receive` never ended if its fetch kept starting again
- [receive-succeeds-and-leaves-a-deposit](bugs/receive-succeeds-and-leaves-a-deposit.md): `receive` succeeded, and left an acknowledged deposit in the mailbox
- [receive-waits-for-a-postponed-return](bugs/receive-waits-for-a-postponed-return.md): `receive` beside a healthy desk fails while an heir's return waits
- [recover-after-an-outage-forks-chains](bugs/recover-after-an-outage-forks-chains.md): `node recover` left out copies, and forked chains
- [recover-misses-a-node-that-no-peer-saw-vote](bugs/recover-misses-a-node-that-no-peer-saw-vote.md): `node recover` went on without a node that was down, and lost its notes
- [recovered-desk-cannot-tally](bugs/recovered-desk-cannot-tally.md): A desk that replaced its key before the carry-over could not tally
- [recovered-desk-owes-its-bank](bugs/recovered-desk-owes-its-bank.md): A recovered desk's payout became a debt
- [recovered-leaver-forgets-its-heir](bugs/recovered-leaver-forgets-its-heir.md): A recovered desk forgot that it had handed over
- [recovered-teller-reads-its-whole-chain](bugs/recovered-teller-reads-its-whole-chain.md): A recovered teller read its whole chain, at each takeover and for each question
- [recovery-passes-a-retiring-node](bugs/recovery-passes-a-retiring-node.md): A recovery went on without a retiring node that had the only copy
- [recovery-passes-a-rotated-keys-node](bugs/recovery-passes-a-rotated-keys-node.md): A recovery passed a rotated key's node, which had the only copy
- [recovery-revives-a-token](bugs/recovery-revives-a-token.md): A recovery from three lost disks revived a revoked token
- [recovery-waits-unseen-for-a-retired-node](bugs/recovery-waits-unseen-for-a-retired-node.md): A recovery waited for a retired node, and did not name it
- [refused-apply-stops-a-desk-for-good](bugs/refused-apply-stops-a-desk-for-good.md): A refused `apply` or `hand-over` stopped a desk for good
- [refused-commands-take-effect](bugs/refused-commands-take-effect.md): Commands exited with 3, and took effect
- [refused-deposit-to-an-abandoned-desk-is-called-saved](bugs/refused-deposit-to-an-abandoned-desk-is-called-saved.md): A refused deposit to an abandoned desk was later called saved
- [refused-desk-waits-for-itself](bugs/refused-desk-waits-for-itself.md): A refused desk sat idle for a second, and an overload outlasted 10 s
- [refused-hand-over-stops-a-desk](bugs/refused-hand-over-stops-a-desk.md): A hand-over is called refused after it has stopped the desk
- [refused-limit-freezes-a-thawed-wallet](bugs/refused-limit-freezes-a-thawed-wallet.md): A refused change of limits froze a thawed wallet again
- [refused-payout-of-a-leaver-is-lost](bugs/refused-payout-of-a-leaver-is-lost.md): A leaver's refused payout was lost
- [reload-test-races-the-payment](bugs/reload-test-races-the-payment.md): A browser test expected "Not paid" of a payment that could have left
- [removed-bank-is-still-paid](bugs/removed-bank-is-still-paid.md): A bank was still paid after its removal
- [removed-bank-refunds-a-cash-out](bugs/removed-bank-refunds-a-cash-out.md): A removed bank's key refunded a cash-out that it had settled
- [renewed-token-keeps-its-old-rate](bugs/renewed-token-keeps-its-old-rate.md): A renewed token kept its old rate
- [repeat-believes-a-lost-verdict](bugs/repeat-believes-a-lost-verdict.md): A repeat believed a verdict that a recovery had lost
- [repeat-calls-a-lost-note-saved](bugs/repeat-calls-a-lost-note-saved.md): A repeat said `saved` of a payment whose note a recovery had lost
- [repeated-deposit-to-a-leaver-stays-in-doubt](bugs/repeated-deposit-to-a-leaver-stays-in-doubt.md): The repeat of a credited deposit stayed in doubt once its desk had left
- [repeated-hand-over-is-called-refused](bugs/repeated-hand-over-is-called-refused.md): The repeat of a hand-over in doubt was called refused
- [repeated-recall-is-called-refused](bugs/repeated-recall-is-called-refused.md): In an outage, the repeat of a saved recall said that nothing had moved
- [repeats-keep-a-payment-unanswered](bugs/repeats-keep-a-payment-unanswered.md): Repeats of an id kept all its callers waiting
- [replaced-key-makes-a-paid-sale-look-unpaid](bugs/replaced-key-makes-a-paid-sale-look-unpaid.md): A replaced key made a paid sale look unpaid
- [replaced-key-sees-whom-the-desk-pays](bugs/replaced-key-sees-whom-the-desk-pays.md): A replaced key can watch whom its desk pays
- [replaced-key-speaks-to-strangers](bugs/replaced-key-speaks-to-strangers.md): Strangers showed a replaced key's note as the desk's
- [replaced-key-still-reads](bugs/replaced-key-still-reads.md): A replaced desk key still read roots, signed changes and deposited
- [replaced-node-wakes-up](bugs/replaced-node-wakes-up.md): A hung node that woke after it was replaced spoiled its replacement
- [replaced-signer-leaves-a-change-in-doubt](bugs/replaced-signer-leaves-a-change-in-doubt.md): A change of members stays in doubt once a signer's key is replaced
- [restarted-node-throws-out-its-successor](bugs/restarted-node-throws-out-its-successor.md): A replaced node that was restarted threw its successor out
- [restore-over-the-data-folder](bugs/restore-over-the-data-folder.md): A backup copied over the data folder hid a note
- [restored-counter-outvotes-a-running-holder](bugs/restored-counter-outvotes-a-running-holder.md): A machine restored with its counter outvoted a running operator that had the write
- [restored-peer-revives-a-retired-node](bugs/restored-peer-revives-a-retired-node.md): A peer's backup brings back the wait for a retired node (open)
- [resumed-node-is-ready-with-nothing-fetched](bugs/resumed-node-is-ready-with-nothing-fetched.md): After a clean stop, a node was ready with none of what it had missed
- [retire-calls-the-last-seed-safe](bugs/retire-calls-the-last-seed-safe.md): `node retire` called the last live seed safe to switch off
- [retire-calls-the-only-web-node-safe](bugs/retire-calls-the-only-web-node-safe.md): `node retire` called the only node that serves browsers safe to switch off
- [retire-strands-a-gateway](bugs/retire-strands-a-gateway.md): `node retire` called a gateway's only node safe to switch off
- [retire-trusts-a-half-copied-pack](bugs/retire-trusts-a-half-copied-pack.md): An heir adopted a pack that was copied in part
- [retired-node-blocks-a-cold-start](bugs/retired-node-blocks-a-cold-start.md): After a power cut with a lost disk, writes waited for a node that had retired
- [retired-node-cannot-be-taken-back](bugs/retired-node-cannot-be-taken-back.md): A retired node could not be taken back
- [retired-node-is-awaited-after-a-restart](bugs/retired-node-is-awaited-after-a-restart.md): A retired node was waited for if its sibling restarted soon after
- [retired-node-runs-again](bugs/retired-node-runs-again.md): A retired node ran again, and was taken for the node that had its index
- [retired-seed-hides-its-operator](bugs/retired-seed-hides-its-operator.md): `status` calls an operator down because one of its seeds is switched off
- [retirement-makes-an-operator-look-silent](bugs/retirement-makes-an-operator-look-silent.md): After a retirement, other nodes say for a while that the operator does not answer
- [return-between-two-leavers-is-lost](bugs/return-between-two-leavers-is-lost.md): A return between two leavers was lost
- [return-from-a-key-that-never-joined-is-dropped](bugs/return-from-a-key-that-never-joined-is-dropped.md): A desk dropped the return of an earlier release's payment to a key that never joined
- [returned-refund-still-counts](bugs/returned-refund-still-counts.md): A refund that came back still counted
- [revoke-with-no-majority-succeeds](bugs/revoke-with-no-majority-succeeds.md): `token revoke` exited with 0 when no majority had saved it
- [revoked-token-sees-the-live-page](bugs/revoked-token-sees-the-live-page.md): A node that had lost its disk showed a revoked token the live page
- [revoked-token-works-after-a-lost-disk](bugs/revoked-token-works-after-a-lost-disk.md): A node that had lost its disk honoured revoked tokens
- [rival-drafts-block-a-handover](bugs/rival-drafts-block-a-handover.md): Rival drafts blocked a seat's handover for ever
- [root-backlog-stops-the-network](bugs/root-backlog-stops-the-network.md): A wide treasury's root took gigabytes to catch up
- [rotten-object-is-never-fetched-again](bugs/rotten-object-is-never-fetched-again.md): A rotten object was never fetched again, and a proxy's 404 counted as a loss
- [rules-with-two-copies](bugs/rules-with-two-copies.md): Five rules of the clients had two copies that differed
- [running-heir-never-retries-a-bounce](bugs/running-heir-never-retries-a-bounce.md): A running heir never tried a bounce again
- [saved-history-omits-an-old-payment](bugs/saved-history-omits-an-old-payment.md): The page's saved history omitted a payment that waited during the upgrade to tellers
- [saved-refund-exited-as-refused](bugs/saved-refund-exited-as-refused.md): A saved refund exited as refused in an outage
- [seat-sign-counted-a-seat-that-was-signed-away](bugs/seat-sign-counted-a-seat-that-was-signed-away.md): `seat sign` counted a seat that was signed away
- [second-archive-fills-the-disk](bugs/second-archive-fills-the-disk.md): A lost or damaged store wrote a second archive beside the first
- [second-hand-over-loses-payouts](bugs/second-hand-over-loses-payouts.md): A payout between two hand-overs made the heir drop the returned payouts
- [second-recovery-calls-a-sale-unpaid](bugs/second-recovery-calls-a-sale-unpaid.md): After its second recovery a shop kept a request's payment, and called it unpaid
- [second-tab-keeps-a-paid-payment-in-doubt](bugs/second-tab-keeps-a-paid-payment-in-doubt.md): A second tab kept a paid payment in doubt
- [second-treasury-moves-a-sweep](bugs/second-treasury-moves-a-sweep.md): A swept wallet's past statement closed too low once a second treasury paid it
- [seed-5280-recovers-slowly](bugs/seed-5280-recovers-slowly.md): A seed recovers slowly from an overload (open)
- [given-up-disk-brings-back-payments](bugs/given-up-disk-brings-back-payments.md): A disk that a recovery gave up brings back payments
- [six-misleading-answers](bugs/six-misleading-answers.md): Six answers that misled
- [reconcile-takes-silence-for-evidence](bugs/reconcile-takes-silence-for-evidence.md): `reconcile` exited with 0, and money was then made
- [recovery-lets-a-thief-back-in](bugs/recovery-lets-a-thief-back-in.md): A recovery let a thief back in, and reconciling locked a desk for good
- [rebooking-forgets](bugs/rebooking-forgets.md): Rebooking forgot a take's flow, a request's payer and the day's limit
- [lost-payout-fails-every-close](bugs/lost-payout-fails-every-close.md): A payout that a recovery lost failed every later close
- [bank-forgets-a-return](bugs/bank-forgets-a-return.md): A bank was told that it had nothing to reconcile, and had forgotten a return
- [an-outage-closed-a-banks-return](bugs/an-outage-closed-a-banks-return.md): An outage closed a bank's return for good, and a mistaken try hid a recovered wallet's payment
- [a-long-chain-holds-up-mending](bugs/a-long-chain-holds-up-mending.md): A long chain held up the mending of an archive
- [seeds-that-the-simulator-misjudged](bugs/seeds-that-the-simulator-misjudged.md): Four seeds that failed through no fault of the nodes
- [senders-shard-stops-a-recipient](bugs/senders-shard-stops-a-recipient.md): One deposit stops a desk's mailbox while its sender's shard is down
- [settle-hides-collected-notes](bugs/settle-hides-collected-notes.md): TypeScript's `settle()` hid notes from `collect()`
- [settle-pays-what-the-commands-refused](bugs/settle-pays-what-the-commands-refused.md): `settle()` paid an id that the commands had refused
- [settle-refuses-an-id-that-was-paid](bugs/settle-refuses-an-id-that-was-paid.md): `settle()` called a paid id refused
- [shared-write-counter](bugs/shared-write-counter.md): Two containers shared one write counter
- [shorter-plan-passed-for-the-whole](bugs/shorter-plan-passed-for-the-whole.md): A pass of a shorter plan was given as the check's verdict
- [shut-fence-races-with-a-read](bugs/shut-fence-races-with-a-read.md): Shutting a failed store raced with a read
- [sibling-that-was-down-revives-a-token](bugs/sibling-that-was-down-revives-a-token.md): A node that was down revived a token whose end "3 of 5" had saved
- [siblings-joined-by-a-retired-node-stay-apart](bugs/siblings-joined-by-a-retired-node-stay-apart.md): Nodes whose `join` names only a retired node stay apart
- [silent-seed-hides-a-revocation](bugs/silent-seed-hides-a-revocation.md): `token serve` misses its revocation behind a silent seed
- [silent-teller-empties-a-wallet](bugs/silent-teller-empties-a-wallet.md): A silent teller made a funded wallet look empty
- [simulated-wallet-believes-an-uncertified-head](bugs/simulated-wallet-believes-an-uncertified-head.md): The simulated wallet believed a head that had no certificate yet
- [skipped-drain-gives-no-room-back](bugs/skipped-drain-gives-no-room-back.md): A node that had skipped a drain gave no room back
- [slow-answers-starved-payments-to-a-bank](bugs/slow-answers-starved-payments-to-a-bank.md): Slow answers starved a desk's payments to its bank
- [slow-clock-pulls-right-rows-back](bugs/slow-clock-pulls-right-rows-back.md): Two payments under a slow clock pulled right rows into an exported day
- [slow-disks-starve-a-desk](bugs/slow-disks-starve-a-desk.md): On slow disks, a desk stood still for 20 s while notes flowed
- [slow-handshakes-are-dropped-and-dialled-again](bugs/slow-handshakes-are-dropped-and-dialled-again.md): Slow handshakes were dropped and dialled again
- [slow-line-starves-a-wallet](bugs/slow-line-starves-a-wallet.md): On a line of 1 Mbit/s a TypeScript wallet could not collect, and its page could not pay
- [slow-operators-kept-a-dead-tellers-host](bugs/slow-operators-kept-a-dead-tellers-host.md): Slow operators kept a standby from replacing a dead host
- [slow-reader-loses-a-posts-answer](bugs/slow-reader-loses-a-posts-answer.md): A slow reader lost the answer to its POST
- [slow-readers-fill-memory](bugs/slow-readers-fill-memory.md): Clients that did not read took a node past its memory
- [small-faults-of-leaving-and-recovery](bugs/small-faults-of-leaving-and-recovery.md): Three small faults of leaving and recovery
- [small-quota-hides-a-verdict](bugs/small-quota-hides-a-verdict.md): With a small quota, a full wallet never learnt that it had paid
- [small-wrong-answers-of-a-desk](bugs/small-wrong-answers-of-a-desk.md): Small wrong answers of a desk
- [small-wrong-answers-of-a-wallet](bugs/small-wrong-answers-of-a-wallet.md): Small wrong answers of wallets and shops
- [snapshot-overfills-a-change](bugs/snapshot-overfills-a-change.md): A TypeScript wallet with very many assets could write nothing once a snapshot was due
- [sockets-pile-up](bugs/sockets-pile-up.md): Sockets piled up while two operators were frozen
- [some-buckets-take-no-pack](bugs/some-buckets-take-no-pack.md): Some S3 services took no pack
- [source-reclaims-moved-shards](bugs/source-reclaims-moved-shards.md): A source that crashes just after a move claims its shards back, empty
- [spent-credit-is-turned-down](bugs/spent-credit-is-turned-down.md): A credit that had been spent went back to its payer
- [stale-head-refuses-a-payment-with-no-id](bugs/stale-head-refuses-a-payment-with-no-id.md): A payment with no id was refused with no rival
- [stalled-frames-block-large-writes](bugs/stalled-frames-block-large-writes.md): A few bytes blocked every large frame
- [standby-calls-a-saved-id-reused](bugs/standby-calls-a-saved-id-reused.md): A standby called the exact repeat of a saved payment a reused id
- [standby-lacks-what-receive-consumed](bugs/standby-lacks-what-receive-consumed.md): A standby lacked an order that `receive` had consumed
- [standby-teller-never-answers-a-close](bugs/standby-teller-never-answers-a-close.md): A standby teller never answered a close
- [start-on-a-full-disk](bugs/start-on-a-full-disk.md): A node that started on a full disk exited once there was room
- [starved-nodes-never-start-serving](bugs/starved-nodes-never-start-serving.md): Starved nodes with many shards never began to serve
- [statement-across-an-outage-omits-advices](bugs/statement-across-an-outage-omits-advices.md): A statement that outlasted an outage left out a wallet's payments
- [status-misses-lists-in-doubt](bugs/status-misses-lists-in-doubt.md): Status found a majority while lists in doubt stopped every write
- [stolen-key-empties-a-frozen-account](bugs/stolen-key-empties-a-frozen-account.md): A stolen key emptied a frozen account
- [stopped-desks-limits-bind-nothing](bugs/stopped-desks-limits-bind-nothing.md): A crashed desk's limits bound nothing
- [stopping-desk-makes-a-paid-sale-look-unpaid](bugs/stopping-desk-makes-a-paid-sale-look-unpaid.md): A desk that was stopping made a paid sale look unpaid
- [stranger-learns-whether-an-address-was-paid](bugs/stranger-learns-whether-an-address-was-paid.md): Anyone learned whether an address had been paid
- [stranger-steals-a-bounce](bugs/stranger-steals-a-bounce.md): Any desk of a treasury could take what its closed colleague was owed
- [strangers-close-blocks-a-wallet](bugs/strangers-close-blocks-a-wallet.md): A stranger's denied requests stopped a wallet from paying
- [superseded-apply-leaves-a-desk-leaving](bugs/superseded-apply-leaves-a-desk-leaving.md): A desk whose removal was superseded can stay leaving
- [suspended-money-has-a-wrong-fate](bugs/suspended-money-has-a-wrong-fate.md): Money that had gone to suspense had a wrong fate
- [swamped-sibling-is-called-down](bugs/swamped-sibling-is-called-down.md): A sibling with a long queue was called down, and an overload outlasted 10 s
- [swapped-addresses-stop-writes](bugs/swapped-addresses-stop-writes.md): Two nodes that swap addresses are ready, and their peers cannot use them
- [takeover-fills-the-disk-with-history](bugs/takeover-fills-the-disk-with-history.md): A takeover filled the sibling's disk
- [takeover-fills-the-siblings-disk](bugs/takeover-fills-the-siblings-disk.md): A takeover filled both disks of an operator
- [takeovers-took-a-round-trip-for-each-block](bugs/takeovers-took-a-round-trip-for-each-block.md): A takeover took a round trip for each archived block
- [teller-shuns-an-emptied-mailbox](bugs/teller-shuns-an-emptied-mailbox.md): A teller took an emptied mailbox for full for 30 s
- [teller-stalls-after-a-recovery](bugs/teller-stalls-after-a-recovery.md): A running teller stalled for good after a recovery
- [tellers-clock-shortens-a-recall](bugs/tellers-clock-shortens-a-recall.md): A teller's wrong clock let a payment be recalled at once
- [tellers-miss-a-newcomers-change-of-banks](bugs/tellers-miss-a-newcomers-change-of-banks.md): Tellers missed a change of banks that a newcomer applied
- [tellers-miss-an-auditors-change-of-banks](bugs/tellers-miss-an-auditors-change-of-banks.md): Tellers missed a change of banks that an auditor applied
- [tellers-thief-freezes-a-view](bugs/tellers-thief-freezes-a-view.md): A teller's thief froze a wallet's balance for good
- [test-helper-drops-a-pipelines-gap](bugs/test-helper-drops-a-pipelines-gap.md): A test's own pipeline failed on a busy machine
- [three-old-disks-resume-unnoticed](bugs/three-old-disks-resume-unnoticed.md): Three restored and rebooted disks resumed in silence
- [tokenless-connections-lock-clients-out](bugs/tokenless-connections-lock-clients-out.md): Connections with no token locked clients out
- [too-many-lanes](bugs/too-many-lanes.md): A shard's 65,537th lane breaks the links between nodes
- [ts-register-outlives-a-recovery](bugs/ts-register-outlives-a-recovery.md): After `node recover`, a TypeScript wallet lost new money and paid an id twice
- [ts-repeat-of-a-lost-payment-stays-saved](bugs/ts-repeat-of-a-lost-payment-stays-saved.md): TypeScript called the repeat of a lost payment `saved` for ever
- [two-cores-stall-the-check-with-ten-nodes](bugs/two-cores-stall-the-check-with-ten-nodes.md): On two saturated cores, the check with ten nodes finds stalls
- [two-hung-nodes-time-writes-out](bugs/two-hung-nodes-time-writes-out.md): Two hung nodes of fifteen made writes time out
- [two-wiped-successors-wait-for-each-other](bugs/two-wiped-successors-wait-for-each-other.md): Two operators that replaced their first node, and lose their disks, wait for each other
- [typescript-guesses-a-fate](bugs/typescript-guesses-a-fate.md): TypeScript's `fate` guessed
- [uncopied-archive-passes-while-the-old-place-is-down](bugs/uncopied-archive-passes-while-the-old-place-is-down.md): A node starts on an archive that was not copied, if the old place does not answer
- [unhandled-direct-notes-stall-a-takeover](bugs/unhandled-direct-notes-stall-a-takeover.md): A takeover made a round trip for each transition with an unhandled direct note
- [unjoined-desk-spoils-every-total](bugs/unjoined-desk-spoils-every-total.md): A desk that never joined kept every total "not final"
- [unreadable-block-loops-a-node](bugs/unreadable-block-loops-a-node.md): One unreadable block made a node exit again and again
- [unreproduced-sightings](bugs/unreproduced-sightings.md): One more try at six old sightings
- [upgrade-check-was-fitted-to-its-failures](bugs/upgrade-check-was-fitted-to-its-failures.md): The upgrade check was fitted to its failures
- [upgrade-step-cuts-off-all-archives](bugs/upgrade-step-cuts-off-all-archives.md): The upgrade's steps cut every archive off
- [use-on-full-disks-claims-nothing](bugs/use-on-full-disks-claims-nothing.md): A wallet's use on full disks claims nothing
- [used-wallet-loses-a-passed-on-payment](bugs/used-wallet-loses-a-passed-on-payment.md): A wallet that upgraded late lost a passed-on payment to a recall
- [used-wallet-loses-money-to-a-recall](bugs/used-wallet-loses-money-to-a-recall.md): A wallet that had been used lost its money to a recall
- [waiting-payments-need-an-archive](bugs/waiting-payments-need-an-archive.md): Waiting payments stopped a chain while an archive was down
- [wallet-forgets-what-passes-2-to-the-64](bugs/wallet-forgets-what-passes-2-to-the-64.md): A wallet could never spend what one desk owed it past 2^64
- [wallet-from-before-tellers-loses-a-payment](bugs/wallet-from-before-tellers-loses-a-payment.md): A wallet that was last used before tellers lost a payment to a recall
- [wallet-named-as-a-desk-cannot-spend](bugs/wallet-named-as-a-desk-cannot-spend.md): A wallet that was named as a desk could never spend again
- [wallet-page-gives-false-answers](bugs/wallet-page-gives-false-answers.md): The wallet page gave false answers
- [wallet-pays-through-a-closed-heir](bugs/wallet-pays-through-a-closed-heir.md): A wallet paid through a desk that it knew to be closed
- [wallet-shows-a-lost-balance](bugs/wallet-shows-a-lost-balance.md): A wallet showed a balance that a recovery had lost
- [wallet-shows-money-that-it-does-not-have](bugs/wallet-shows-money-that-it-does-not-have.md): An upgraded wallet showed money that it did not have
- [wallet-statement-makes-up-money](bugs/wallet-statement-makes-up-money.md): A wallet's statement made up money, or listed a payment twice
- [wallets-refusal-of-a-leavers-payment-is-lost](bugs/wallets-refusal-of-a-leavers-payment-is-lost.md): A wallet's refusal of a leaver's payment was lost
- [wide-accounts-make-others-busy](bugs/wide-accounts-make-others-busy.md): Wide accounts made others' payments busy
- [wide-accounts-stop-the-network](bugs/wide-accounts-stop-the-network.md): One token's wide accounts stopped every other client
- [wiped-first-node-spoils-its-siblings](bugs/wiped-first-node-spoils-its-siblings.md): A first node that lost its disk took every shard from its siblings
- [wiped-node-misses-handovers](bugs/wiped-node-misses-handovers.md): A node or a client with an old network file was locked out by rotated keys
- [wiped-node-spoils-older-siblings](bugs/wiped-node-spoils-older-siblings.md): During an upgrade, a wiped node claims the shards of siblings that run
- [wiped-node-waits-for-an-older-sibling](bugs/wiped-node-waits-for-an-older-sibling.md): After a power cut during an upgrade, an empty node waits for a sibling that runs
- [writes-in-doubt-after-a-desk-has-left](bugs/writes-in-doubt-after-a-desk-has-left.md): Writes stayed in doubt for ever once a desk had left
- [wrong-network-file-empties-a-wallet](bugs/wrong-network-file-empties-a-wallet.md): An old or another treasury's network file called a wallet empty
- [zeroed-write-counter](bugs/zeroed-write-counter.md): A write counter of zeros vouched for any old disk
