# The journal

Each entry records one design decision: the problem, the options that were tried, what failed, and why one was chosen. An entry
describes the code of its time. [The manual](../README.md#the-manual) describes today's.

## The design

- [prior-work](prior-work.md): What earlier systems got right, and what they warn of
- [lanes-and-terms](lanes-and-terms.md): Replication without an election
- [rival-writers](rival-writers.md): Two writers that fight over one chain
- [spent-set](spent-set.md): Remembering which notes are consumed
- [simulator](simulator.md): The simulator, and the faults that it found

## Failures and recovery

- [catch-up](catch-up.md): How a node with a lost or old disk comes back
- [reboots](reboots.md): Telling a rebooted disk from an old copy of it
- [old-disks](old-disks.md): Why three old disks cannot always be told from a power cut
- [lost-operators](lost-operators.md): Operators that are far apart, are lost, and return
- [seats](seats.md): Replacing an operator or its key
- [slow-machines](slow-machines.md): Faults that showed only on a slow machine

## Money, desks and wallets

- [crediting-notes](crediting-notes.md): Whose notes a desk believes
- [retail-money](retail-money.md): Money that a wallet can spend at any desk
- [totals-and-defaults](totals-and-defaults.md): A treasury's total, and safe founding
- [one-id-one-note](one-id-one-note.md): One id means one note, on any machine
- [idempotency-across-takeover](idempotency-across-takeover.md): Ids that survive a standby's takeover
- [unhandled-notes](unhandled-notes.md): Keeping consumed notes until a desk's software has handled them
- [desk-service](desk-service.md): Running a desk as a service
- [desks-and-keys](desks-and-keys.md): Desks that join, leave and change keys
- [leaving](leaving.md): A desk leaves without losing money
- [one-customer](one-customer.md): What one customer, or one outage, could do to a desk
- [directory](directory.md): Who signs the desks' names
- [wallet-writes](wallet-writes.md): Fewer round trips for a wallet's write
- [browser-client](browser-client.md): The TypeScript client
- [pages](pages.md): The wallet page and the live page

## Operating a network

- [operations](operations.md): Revoking tokens, and watching a network
- [sign-up](sign-up.md): Tokens for two million wallets
- [resources](resources.md): Bounding what a client can make a node keep
- [placement](placement.md): Which of an operator's nodes holds a shard
- [placement-by-load](placement-by-load.md): Moving shards by their load
- [separate-machines](separate-machines.md): Long runs, lost operators and slow disks on separate machines, and a catch-up that never ended
- [scale](scale.md): What many nodes cost

## Overload

- [overload](overload.md): How the network collapsed, and the protocol's fixes
- [admission](admission.md): A node's queue of requests
- [credits](credits.md): Flow control between nodes
- [windows](windows.md): Flow control between clients and nodes
- [laggards](laggards.md): A majority that needs a slow peer, and loads that did not recover
- [client-core](client-core.md): The client's state machines and retries
- [hedging](hedging.md): When a client turns to another operator
- [payday](payday.md): A burst of payments to absent wallets

## Speed and storage

- [speed](speed.md): Each step from the first working version, with its gain
- [data-path](data-path.md): A node's sockets and memory, and the hardware's limits
- [collections](collections.md): The garbage collector, which sets the rate held
- [cost-of-fixes](cost-of-fixes.md): The peak before and after the fixes under [Bugs](#bugs)
- [rows](rows.md): Every run behind the current figures
- [loop](loop.md): The main loop, and a store that ages
- [cheap-transitions](cheap-transitions.md): The cost of a transition
- [transport](transport.md): WebSocket frames over TLS
- [storage](storage.md): A log in front of Pebble
- [segments](segments.md): The files in which notes wait

## Measurements and checks

- [baseline](baseline.md): The first working version's figures
- [earlier-runs](earlier-runs.md): Figures that were published for earlier commits
- [measurements](measurements.md): Single measurements of features
- [beyond-capacity](beyond-capacity.md): Measuring a network that is offered too much
- [rate-held](rate-held.md): Finding the highest rate that a network holds
- [independent-check](independent-check.md): Checking the promises from outside, and upgrades
- [design-review](design-review.md): A model's review of safety, tests and design

## Bugs

Each says who found the bug, how it showed, its cause, the fix and its test.

- [absent-heir-costs-the-shard](bugs/absent-heir-costs-the-shard.md): A move's target that was away for 75 s cost its operator the shard
- [amount-with-two-separators-pays-too-much](bugs/amount-with-two-separators-pays-too-much.md): An amount with a space and a decimal comma paid a thousand times too much
- [bad-input-is-not-rejected](bugs/bad-input-is-not-rejected.md): Bad input to the TypeScript client threw a TypeError, or ended the process
- [carry-over-nets-an-earlier-deposit](bugs/carry-over-nets-an-earlier-deposit.md): The carry-over stranded money that a desk paid after the wallet had paid in
- [carry-over-refuses-itself](bugs/carry-over-refuses-itself.md): `desk carry-over` overloaded its own writer, and no repeat finished it
- [chain-fetched-twice](bugs/chain-fetched-twice.md): A catch-up could fetch a long chain twice
- [chain-reads-stall-writes](bugs/chain-reads-stall-writes.md): Reads of headers stalled other clients' writes
- [closed-mailbox-fills-and-swallows-payments](bugs/closed-mailbox-fills-and-swallows-payments.md): A closed mailbox filled, and then swallowed payments
- [crash-looks-like-a-bad-setting](bugs/crash-looks-like-a-bad-setting.md): A crash ended with the status of a bad setting
- [cut-siblings-spoil-their-shards](bugs/cut-siblings-spoil-their-shards.md): Siblings whose gossip was cut spoiled all their shards
- [dead-node-blocks-a-cold-start](bugs/dead-node-blocks-a-cold-start.md): One dead machine stops half the shards after a general power cut
- [declined-bytes-fill-memory](bugs/declined-bytes-fill-memory.md): A small note kept its whole frame in memory
- [desk-announcements-go-wrong](bugs/desk-announcements-go-wrong.md): The record of where a desk runs went wrong
- [desk-that-left-is-told-it-has-joined](bugs/desk-that-left-is-told-it-has-joined.md): `account join` told a desk that had left that it had joined
- [direct-note-to-a-leaver-is-never-consumed](bugs/direct-note-to-a-leaver-is-never-consumed.md): A direct note to a leaving desk was never consumed
- [earlier-payouts-do-not-come-back](bugs/earlier-payouts-do-not-come-back.md): An heir dropped the payouts of an earlier release
- [failed-fsync-at-start](bugs/failed-fsync-at-start.md): An fsync that failed while a node started was forgotten
- [fate-misses-a-return-through-the-heir](bugs/fate-misses-a-return-through-the-heir.md): `fate` missed a return that came through an heir
- [fenced-desk-goes-on-serving](bugs/fenced-desk-goes-on-serving.md): A replaced desk went on serving
- [first-release-returns](bugs/first-release-returns.md): The return of a payment of the first release was lost
- [flaky-heap-test](bugs/flaky-heap-test.md): The heap outgrew its size, and its test failed now and then
- [forged-refund-creates-money](bugs/forged-refund-creates-money.md): A forged return made an heir both keep money and owe it
- [frozen-tab-blocks-the-wallet](bugs/frozen-tab-blocks-the-wallet.md): A frozen tab blocked payments in all the others
- [full-disk-wedges-a-desk](bugs/full-disk-wedges-a-desk.md): A desk whose disk was full for a moment never paid again
- [full-mailbox-starves-other-returns](bugs/full-mailbox-starves-other-returns.md): One payer's full mailbox held up all other returns
- [heir-drops-a-return-for-a-full-wallet](bugs/heir-drops-a-return-for-a-full-wallet.md): An heir dropped a wallet's money if its mailbox was full
- [heir-keeps-a-wallets-refund](bugs/heir-keeps-a-wallets-refund.md): An heir came to own a wallet's refund
- [hole-in-a-state-folder](bugs/hole-in-a-state-folder.md): A state folder with a hole in it paid saved ids again
- [ids-that-do-not-hold-elsewhere](bugs/ids-that-do-not-hold-elsewhere.md): A refused id was paid by another folder
- [late-boot-and-one-restore-lose-notes](bugs/late-boot-and-one-restore-lose-notes.md): Late boots and restored disks lost saved notes
- [listed-desk-vouches-for-a-payer](bugs/listed-desk-vouches-for-a-payer.md): TypeScript gave as verified a payer that was only claimed
- [live-link-outlives-its-token](bugs/live-link-outlives-its-token.md): A live link outlived the key that had issued its token
- [locked-wallet-leaves-its-key-on-disk](bugs/locked-wallet-leaves-its-key-on-disk.md): The wallet page left its key on the disk in the clear
- [log-reader-stops-a-service](bugs/log-reader-stops-a-service.md): The reader of its log could kill or hang a node or a desk
- [lone-node-waits-for-a-rival](bugs/lone-node-waits-for-a-rival.md): A lone node waited 10 s for a rival that could not exist
- [long-outage-wedges-the-network](bugs/long-outage-wedges-the-network.md): A network outage of 90 s stopped writes for good
- [lost-placement-hides-good-replicas](bugs/lost-placement-hides-good-replicas.md): A lost placement file hid good replicas, and empty ones outranked them
- [low-disks-stop-a-collection](bugs/low-disks-stop-a-collection.md): On low disks a TypeScript wallet could consume nothing
- [message-and-payment-share-an-id](bugs/message-and-payment-share-an-id.md): A desk's message and its payment shared an id
- [messages-evict-an-order](bugs/messages-evict-an-order.md): Other notes pushed out an unhandled order
- [moment-of-full-disk](bugs/moment-of-full-disk.md): A disk that was full for a moment counted as a power cut
- [new-holder-never-catches-up](bugs/new-holder-never-catches-up.md): A seat's new holder never caught up
- [new-wallet-forgets-its-listed-sender](bugs/new-wallet-forgets-its-listed-sender.md): A new wallet forgot the senders that it listed
- [one-dialer-fills-shared-room](bugs/one-dialer-fills-shared-room.md): One party could fill the places of peers, or the room for transitions
- [one-tab-sends-what-another-left](bugs/one-tab-sends-what-another-left.md): One tab sent a note that its user had told another to leave
- [own-heir-multiplies-notes](bugs/own-heir-multiplies-notes.md): A desk that was its own heir had its payments written 280 times
- [paid-drawn-id-is-called-refused](bugs/paid-drawn-id-is-called-refused.md): TypeScript called the repeat of a paid id refused
- [pay-elsewhere-fences-a-desk-after-an-outage](bugs/pay-elsewhere-fences-a-desk-after-an-outage.md): `pay` fenced a desk elsewhere when an outage ended
- [pay-repeats-a-payment-in-doubt](bugs/pay-repeats-a-payment-in-doubt.md): `pay` without `--id` repeated a payment in doubt
- [paying-a-future-desk-blocks-leaving](bugs/paying-a-future-desk-blocks-leaving.md): Paying a future desk kept its payer from leaving
- [payment-before-joining-is-counted-twice](bugs/payment-before-joining-is-counted-twice.md): A payment to a desk that was joining was counted twice
- [payment-in-doubt-is-never-settled](bugs/payment-in-doubt-is-never-settled.md): A payment in doubt was not stored, so nothing settled it
- [reboot-during-a-move](bugs/reboot-during-a-move.md): A clean reboot during a move left shards with no majority
- [recover-after-an-outage-forks-chains](bugs/recover-after-an-outage-forks-chains.md): `node recover` left out copies, and forked chains
- [recovered-leaver-forgets-its-heir](bugs/recovered-leaver-forgets-its-heir.md): A recovered desk forgot that it had handed over
- [refused-apply-stops-a-desk-for-good](bugs/refused-apply-stops-a-desk-for-good.md): A refused `apply` or `hand-over` stopped a desk for good
- [refused-commands-take-effect](bugs/refused-commands-take-effect.md): Commands exited with 3, and took effect
- [refused-payout-of-a-leaver-is-lost](bugs/refused-payout-of-a-leaver-is-lost.md): A leaver's refused payout was lost
- [repeated-deposit-to-a-leaver-stays-in-doubt](bugs/repeated-deposit-to-a-leaver-stays-in-doubt.md): The repeat of a credited deposit stayed in doubt once its desk had left
- [repeats-keep-a-payment-unanswered](bugs/repeats-keep-a-payment-unanswered.md): Repeats of an id kept all its callers waiting
- [replaced-node-wakes-up](bugs/replaced-node-wakes-up.md): A hung node that woke after it was replaced spoiled its replacement
- [restore-over-the-data-folder](bugs/restore-over-the-data-folder.md): A backup copied over the data folder hid a note
- [return-between-two-leavers-is-lost](bugs/return-between-two-leavers-is-lost.md): A return between two leavers was lost
- [revoked-token-works-after-a-lost-disk](bugs/revoked-token-works-after-a-lost-disk.md): A node that had lost its disk honoured revoked tokens
- [running-heir-never-retries-a-bounce](bugs/running-heir-never-retries-a-bounce.md): A running heir never tried a bounce again
- [second-hand-over-loses-payouts](bugs/second-hand-over-loses-payouts.md): A payout between two hand-overs made the heir drop the returned payouts
- [settle-pays-what-the-commands-refused](bugs/settle-pays-what-the-commands-refused.md): `settle()` paid an id that the commands had refused
- [settle-refuses-an-id-that-was-paid](bugs/settle-refuses-an-id-that-was-paid.md): `settle()` called a paid id refused
- [shared-write-counter](bugs/shared-write-counter.md): Two containers shared one write counter
- [slow-line-starves-a-wallet](bugs/slow-line-starves-a-wallet.md): On a line of 1 Mbit/s a TypeScript wallet could not collect, and its page could not pay
- [slow-readers-fill-memory](bugs/slow-readers-fill-memory.md): Clients that did not read took a node past its memory
- [small-wrong-answers-of-a-desk](bugs/small-wrong-answers-of-a-desk.md): Small wrong answers of a desk
- [snapshot-overfills-a-change](bugs/snapshot-overfills-a-change.md): A TypeScript wallet with very many assets could write nothing once a snapshot was due
- [stalled-frames-block-large-writes](bugs/stalled-frames-block-large-writes.md): A few bytes blocked every large frame
- [stranger-steals-a-bounce](bugs/stranger-steals-a-bounce.md): Any desk of a treasury could take what its closed colleague was owed
- [strangers-close-blocks-a-wallet](bugs/strangers-close-blocks-a-wallet.md): A stranger's denied requests stopped a wallet from paying
- [takeover-fills-the-siblings-disk](bugs/takeover-fills-the-siblings-disk.md): A takeover filled both disks of an operator
- [three-old-disks-resume-unnoticed](bugs/three-old-disks-resume-unnoticed.md): Three restored and rebooted disks resumed in silence
- [typescript-guesses-a-fate](bugs/typescript-guesses-a-fate.md): TypeScript's `fate` guessed
- [wallet-forgets-what-passes-2-to-the-64](bugs/wallet-forgets-what-passes-2-to-the-64.md): A wallet could never spend what one desk owed it past 2^64
- [wallet-named-as-a-desk-cannot-spend](bugs/wallet-named-as-a-desk-cannot-spend.md): A wallet that was named as a desk could never spend again
- [wallet-page-gives-false-answers](bugs/wallet-page-gives-false-answers.md): The wallet page gave false answers
- [wallet-pays-through-a-closed-heir](bugs/wallet-pays-through-a-closed-heir.md): A wallet paid through a desk that it knew to be closed
- [wallets-refusal-of-a-leavers-payment-is-lost](bugs/wallets-refusal-of-a-leavers-payment-is-lost.md): A wallet's refusal of a leaver's payment was lost
- [wide-accounts-stop-the-network](bugs/wide-accounts-stop-the-network.md): One token's wide accounts stopped every other client
- [wiped-first-node-spoils-its-siblings](bugs/wiped-first-node-spoils-its-siblings.md): A first node that lost its disk took every shard from its siblings
- [wiped-node-misses-handovers](bugs/wiped-node-misses-handovers.md): A node or a client with an old network file was locked out by rotated keys
- [zeroed-write-counter](bugs/zeroed-write-counter.md): A write counter of zeros vouched for any old disk
