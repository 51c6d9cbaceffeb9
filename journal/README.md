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
