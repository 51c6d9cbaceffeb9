# The independent check

This page has what the manual promises, which of that [the independent check](../promisecheck/README.md) tests, what it found, and every run.
The check is a model's, written without reading the node's code.

## What the manual promises

The list was made afresh from the manual alone, at `6d15c14`, and compared with the 46 checks that there were. A check in bold is new, which makes 52.

| page | promise | checked by |
| --- | --- | --- |
| Promises | A receipt means three disks. All five may then lose power. | receipts verify; inboxes miss nothing; **hoards keep**, through power cuts |
| | A wiped or restored node does not vote until it has caught up. | The same, and outages refuse, with a replayed image |
| | A fetch returns every acknowledged note, and none is consumed twice. | inboxes miss nothing; all is consumed; nothing happens twice |
| | A payment arrives if, and only if, its transition commits. | payments are whole; stamps name the payer; **wallets add up** |
| | A chain has no gaps or forks, and a dead writer does not lock it. | chains link up; commits stay; **wallets' commits stay**; twins do not lock a chain |
| | Roots hold only commits, never go back, and count no money twice. | leaves are committed; roots never go back; cuts are consistent |
| | Any three serve, and a client needs to reach only one of them. | writes continue; **wallets go on paying**, with the clients cut off from up to four |
| | Fewer refuse, and a refusal is final. | outages refuse; outages leave keys open; refusals are final |
| | An overloaded network says "busy", loses nothing, and recovers. | busy is not an outage; bursts lose nothing; latency returns |
| Runbook | After each order of stops and reboots, the operators that it names serve. | bare majorities serve |
| | With durable counters, three serve after any stop, and an old disk still shows. | The same, and outages refuse, in local mode |
| | Three bad disks stop writes. `node recover` brings back all that is on any disk. | Every check, in local mode |
| Money | Balances add up to what listed senders put in. | value is conserved; balances add up |
| | What is not credited goes back, and counts once. | unwanted payments go back; unlisted deposits go back |
| Wallets | One id is one note, from any folder or device, for `send` and `pay` together. | one id is one note; send and pay share ids; rivals pay once |
| Desks | An id pays at most once, on any machine, for ever, though a standby starts from an archive. | twins' refusals are final; **old ids pay once** |
| | A standby sees every unhandled note. Of twins that start together, one goes on. | deals reach the software; one twin wins |
| | A recovery key shuts out the old key, and keeps the balance. | recoveries stop the thief |
| Treasury | Desks join and leave while others trade, and audits go on. | new desks trade; leavers pay nobody; audits pass |
| | A desk hands over its balance and debts. Otherwise it leaves only with `--abandon`. | hand-overs lose nothing; no desk leaves by mistake |
| | The total is never more than was deposited. | **totals match deposits** |
| Operators | A seat changes hands, or a key is rotated, while the network serves. | bare majorities serve; writes continue |
| | Nodes are added and retired, and a silent one's shards are taken. | Every check, on separate machines |
| Changelog | Notes, balances, ids, proofs and state folders outlast an upgrade from any release. | **[The upgrade check](../promisecheck/README.md#upgrades)** |

These stay unchecked from the outside: `--disk-is-current`; a real power cut with a durable counter; a payment between two desks that both leave; `fate`'s answers
about returns; `--yield`; batches; the TypeScript client and a browser's store; tokens; full disks and mailboxes; the limits on sizes; secrecy; and every figure of speed.
The check cannot see whether a standby used an archive, or an index spilled. It only makes chains and backlogs large enough that, by the manual, they should.
[The check's page](../promisecheck/README.md#what-it-does-not-judge) has the finer points.

## On a crowded machine, at `164193c` and `18cc72f`

The ten hosts played the whole plan twice, on eight and on seven cores that other work also used. The plan has a clean reboot during moves with two operators down, at 524 s.

| commit | held | broken |
| --- | --- | --- |
| `164193c` | 46 of 52, and every step | Twins do not lock a chain, one twin wins, writes continue, wallets go on paying, busy is not an outage, outages refuse. |
| `18cc72f` | 48 of 52; one node was ready 3 s late | Twins do not lock a chain, one twin wins, writes continue, outages refuse. |

"Busy is not an outage" was [a fault of the client's](bugs/busy-and-outage-are-confused.md), and is fixed. "Latency returns" held both times. Most of the stalls came in the burst, whose clients share
a process with the other loads. A burst of 600,000 alone broke two of those checks while the load shared six cores with the nodes, and none once it had four cores of its own.
The whole plan was not run in that way.

A local run at `18cc72f` held 50. An earlier one was stopped before its drain, for lack of disk, and gave no verdict.

**The upgrade check** allowed every wallet of `e5b2282` four payments to spend its balance. The changelog allows that only to one that collects an old payment after its upgrade. So the check has a further wallet,
which collects all of them before, and must spend in one. It did. The check still kills the nodes of `b39d9fb` and `07626a5`, since [the cure for their clean stops loses data](bugs/clean-stop-hangs-an-old-upgrade.md).

**Earlier,** all 52 checks passed at `9e440f1` on 15 virtual machines, with a plan of 365 s. They acknowledged 1,099,345 of 1,164,376 notes, and the longest stall was 3.8 s.

## Format 3 under power loss

Each run had five operators of three nodes, on 15 virtual machines of 2 cores, and the check on a further one of 8. A power cut there drops what was not synced.
Each lasted 8 to 9 minutes, but the last only 6, and ended with a burst of a million notes.

| run | commit | faults | acknowledged: main load, hoard and veteran | longest stall | verdict |
| --- | --- | --- | --- | --- | --- |
| 1 | `1ef0c92` | Those of the ten hosts' plan, and a replaced operator | 1,564,198 | 3.1 s | All 46 pass |
| 2 | `b57f3b1` | All five lost power 8 times: while starting, while shards moved, and on slow disks. Two lost it while catching up. Three had `memory_mib = 128`. | 1,036,951 and 2,589,327 | 0.8 s | All 48 pass |
| 3 | `6d15c14` | Only minorities, 20 ms apart: clients cut off, partial cuts, pauses, 10 disk operations a second, 1 Mbit/s, 1.5 s of delay, wipes, clocks 2 hours out | 1,510,010 and 1,514,594 | **8.5 s** | All 51 pass |
| 4 | `6c9fde4` | Most of run 1's, the cuts that stalled run 3, and power cuts while starting and moving shards | 1,556,173, 1,030,254 and 1,573,280 | **65 s** | **48 pass, and 4 are broken** |
| 5 | `eadf200` | The same plan as run 4 | 1,591,777, 1,047,351 and 1,568,923 | 3.4 s | All 52 pass |
| 6 | `a6eb405` | The same | 1,599,491, 1,046,427 and 1,575,246 | 3.8 s | All 52 pass |
| 7 | `3084fd1` | The same | 1,586,472, 1,046,352 and 1,580,526 | **15 s** | **50 pass, and 2 are broken** |
| 8 | `9e440f1` | A shorter plan, with fewer cuts and one power cut of all five. From the wiped and old disks on, it is the same. | 1,099,345, 723,599 and 1,079,999 | 3.8 s | All 52 pass |

No run lost a note, or consumed or paid one twice. Run 2's short stall means little, since its outages excuse much of the time. After its last power cut, with 1.6 million notes
waiting, a tenth of the sends were refused for 10 s, which is within the 30 s that the check allows.

**The power cuts do test the syncs.** With `fsync` made to do nothing, `04f0ce5` broke 23 checks in a run of 30 s with one cut. The ring's and the veteran's checks fail on
doctored records, but no broken build has tried them.

Two faults of the check itself were mended first. Each state folder takes 4.5 MB, and it kept thousands, so it now deletes those of dead writers. A run takes about 1 GB.
And a call that never succeeds is now reported with each of its errors, and not only the last. The stuck `Amend` of [an earlier run](#the-data-paths-first-runs) did not recur in over 1,200 removals of desks.

### What it found

| fault | cure |
| --- | --- |
| From `e5b2282`, the changelog had the desks consume what waits only after the operators' upgrade, when an old desk cannot. Payments that still waited went back, and the wallets did not credit them: one run lost 462 cents. | `c8d09a2` moves the step. With `f51410c`, the wallet's own folder credits such a return, which the check has not tried. |
| A wallet from `b39d9fb` could not spend its balance, if its treasury was not the first that it trusted. Payments that needed both older and newer money came back every time. `07626a5` has this too. | `eadf200` |
| In run 3, one client was refused every note for 8.5 s by two operators that were cut off. It could reach a third, which served. | `d4a22e6`. Run 5 had the same cuts, and no send failed in them. |
| On a healthy network that was idle, `status` said for minutes that most operators reached no majority. | `d326126` |
| `fate` named a desk with an address of zeros, for a payment in several parts. | `07e7c08` |
| One shard's catch-up stood still. | `50f1d71` has a node ask another peer. See below. |
| With two operators down, one shard had no majority after a third had rebooted cleanly. | **None.** See below. |

### A catch-up that stood still

In run 4, a new holder of a seat started three nodes on empty disks, under 8,000 notes a second. Three operators had each retired a node in the 25 s before. After 16 s one node
lacked a single shard. Its log then gave `runs_to_fetch` as 2,418 for 42 s, although the other four operators were up for the first 36 s, and other shards moved to it and caught up within 2 s.
When operator 4 restarted, the count became 4,930, and stood again. It fell to 0 half a second after operator 0 restarted, 70 s after it had stopped. A second node stood at 1,418 for
22 s, until other operators moved shards. So it looks like a fetch that waits on one source, but that is a guess.

`node ready` rightly failed. The plan went on all the same and took two operators down, which the runbook forbids, and a desk in that shard committed nothing for 65 s. That broke
**twins do not lock a chain**. The plan also ran past the load's end, so that its last outage was not recorded, and that broke three more checks of stalls. Later runs gave the same plan 45 s more of load.

**The check cannot confirm the cure, since it never repeated the fault.** Run 5 passed without the cure. So did two wipes of that operator under load on `6c9fde4`, and seven to nine of each of
its nodes on `eadf200`, while other operators added and retired nodes. Those two trials were stopped before any verdict. Their catch-ups took 8 to 40 s. The cure has a test of its own in the simulator.

### A shard that did not come back from a clean reboot

In run 7, operators 1 and 2 were down, and the other three served. Operator 0 stopped cleanly and rebooted, and within 6 s all its nodes passed `node ready`. But one busy desk and one wallet
were refused from that stop until the plan's next outage, 16 s later. That broke **writes continue** and **wallets go on paying**. The rest of the load went on, and nothing was lost.

Shards were being placed by their load. Version 9 of that plan showed in operator 4's log 21 s before the stop, in operator 0's just after its start, and in operator 3's 6 s later. After 6 s more, one of operator 0's nodes had gained a shard,
and logged that its disk was "empty or old, so it needs 3 other operators that vote". So a move that straddles a reboot may leave a shard with no current copy at that operator. That is a guess.

The same steps passed in runs 5, 6 and 8. The fault has no small reproduction, and no commit claims to cure it, so run 8 does not show that it is gone.

### Upgrades

Each ran on one machine of 8 cores, with three nodes to an operator. The second figure is from a run with four kills of each node in its first start. These are of `9e440f1`:

| from | transfers saved | longest stall of the old sender | verdict |
| --- | --- | --- | --- |
| `e5b2282` | 24,367 and 31,169 | 0.5 and 2.1 s | Both pass. Five of the six wallets had a payment come back once or twice, as the changelog allows. |
| `b39d9fb` | 29,379 and 31,142 | 1.9 and 2.1 s | Both pass. |
| `07626a5` | 22,675 and 25,680 | 0.5 and 0.8 s | Both pass. |

The same six passed on `eadf200`, `50f1d71` and `3084fd1`, with a longest stall of 2.9 s.

**On `a6eb405`, one of the six failed, and the cause is unknown.** It was the one from `e5b2282` with kills, at its last step. After a kill and a wipe, three `dev start` commands ran at once, one for each of an operator's nodes.
One exited with 0, but its node logged nothing and never ran. Started later, it caught up, and its operator listed as many waiting notes as another. So nothing was lost, and the fault lies in `dev start` or in the check's wait for the kill.
Two guesses found nothing: the killed node's lock outlived its descriptors in none of 40 kills, and 341 rounds of three starts at once all worked. Two more such upgrades passed, with a check that also waited for the lock. That change was not kept.

Smaller runs came first, on a busy machine. At `1ef0c92`, those from the first two releases passed all but the total, which the check misread, and a paused desk then showed the first fault above.
At `b57f3b1`, those from `e5b2282` and `07626a5` passed. At `2bb4f3e`, that from `e5b2282` passed, with wallets that needed three payments, and that from `b39d9fb` found the second fault.
That from `07626a5` failed: its first node waited for ever after a clean stop, since the nodes' protocol had changed and the check still followed the earlier steps. The changelog now says to use SIGKILL.

# Earlier runs

The early ones used fewer checks, and the first 450 s of the hosts' plan.

## The 43 checks, at commit `9cb7e47`

All three runs are of commit `9cb7e47`, with three nodes to an operator. Each was run once, and a pass does not rule out a rare fault.

| | 15 machines | ten hosts | local, `--seed 3` |
| --- | --- | --- | --- |
| verdict | All 43 checks pass | **42 pass, and one is broken** | All 43 checks pass |
| notes offered, in the main load | 1,638,526 | 553,222 | 276,044 |
| acknowledged | 1,439,280 | 512,533 | 248,674 |
| of those, lost, or consumed or paid twice | 0 | 0 | 0 |
| longest stall, outside the outages and their allowances | 2.5 s | 6.9 s | 1.9 s |
| the burst: saved | 332,695 | 278,774 | 387,948 |
| busy | 637,338 | 714,950 | 612,052 |
| ended with `ErrUnreachable` | 0 | **6,276** | 0 |
| in doubt, since a connection was lost | **29,967** | 0 | 0 |
| median send before the burst, and after it | 13 and 17 ms | 11 and 9.9 ms | 9.1 and 7.3 ms |

- **The ten hosts broke "busy is not an outage".** One of the burst's 32 clients reported that no operator had answered, although all five were up.
  It should have said `ErrBusy`. No note was lost or doubled. The fault is not fixed.
- **On the 15 machines, notes of the burst lost their connection to one operator,** and ended in doubt without `ErrBusy`. No check forbids that.

The 15 were virtual machines of 2 cores, with `remote --for 520s --rate 3000` on a further one of 8. Two operators lost power, and all five twice, once on slow disks.
Links were cut both ways, one way, and into 2, 2 and 1, and lost packets. There were also pauses, a wiped disk beside an old one, a stop of all five in turn,
a replayed image, and a replaced operator that the majority then needed. The other two runs shared one machine, at the same time.

## Faults and checks that were added at `2b22d40`

The new faults add 33 s to a local run. They come after the shuffled ones, since adding them to the shuffle would have changed what each seed does.
The first plan for `node recover` kept one operator down from its backup on, so that no write could be lost. But that disk is then not old, and it rightly votes. So it is wiped instead.

The new checks bite. A build whose writers reserve no id broke **send and pay share ids** 166 times in one short run.
With the leaver's guard taken out too, it broke **no desk leaves by mistake** 12 times. One that ignores `durable_counter` broke **bare majorities serve**.

### On a starved machine

On two cores that other work shared, three runs of five never ended. One of the three was of the check as it had been. Each was reading the burst's notes back,
and was stopped after 6 to 12 minutes. The network served throughout. The check's own process got a third of a core, and the load, which ran on, took all of that.
The first guess was the new commands, which took a quarter of its CPU. Halving their pace and ending them with the faults was no cure, and has been undone.
The load now ends before the notes are read back. It still runs through the burst, and for the 10 s after it that the checks judge.

Five runs failed while a benchmark of higher priority had taken their cores, or had crowded other work onto them. In the two whose records were read, the clients stood still for seconds, so writes in an outage
timed out in doubt, where **outages refuse** wants a refusal. Three had stalls of over 10 s, and two short ones had no deal from a wallet. None broke a promise about notes, money or chains. No limit was changed for this.

## The first upgrade

The network was made by `e5b2282`, with three nodes to an operator. That release's own check loaded it at 3,000 notes/s. Its commands traded beside that, as four running desks,
three wallets and a bank, each transfer under an id. The operators were upgraded in turn under this load, and then the desks and wallets, by the changelog's steps.

The new program then had to show each balance, each waiting note at each operator, and each statement. Each old id had to give its old note, first from its own folder and then from a new one.
Old proofs had to verify, and an audit had to pass from the old root. Last, one operator was wiped, and the balances and notes were read again.

| at `00f94b9`, in one run | |
| --- | --- |
| the first release's check, through the upgrade | All 29 pass. Of 225,711 notes, 224,935 were acknowledged, and none of those was lost. The longest stall was 2.3 s. |
| each operator's restart | 0.8 to 1.5 s |
| transfers by the old commands | 860, and each id gave its old note from both folders |
| balances, statements and waiting notes | All right, for 7 keys and 101 notes |
| proofs | All 14 verify, and the desks disclose the same balances at the old root |

A second run, at `9cb7e47`, passed too, with 854 old transfers. Neither covered a browser's store, a standby's folder, or a note left in doubt in an old outbox: with all nodes paused, the old `send` was refused instead.

## A busy network was called unreachable again, at `00f94b9`

| | 15 machines | ten hosts | local, `--seed 3` |
| --- | --- | --- | --- |
| verdict | All 43 checks pass | All 43 checks pass | **42 pass, and one is broken** |
| notes offered, in the main load | 1,634,360 | 549,565 | 260,310 |
| acknowledged | 1,435,411 | 510,989 | 234,555 |
| of those, lost, or consumed or paid twice | 0 | 0 | 0 |
| longest stall, outside the outages and their allowances | 1.4 s | 2.8 s | 0.3 s |
| the burst: saved | 627,723 | 151,554 | 475,751 |
| busy | 372,277 | 848,446 | 521,649 |
| ended with `ErrUnreachable` | 0 | 0 | **2,600** |
| median send before the burst, and after it | 11 and 11 ms | 6.5 and 5.7 ms | 8.0 and 9.6 ms |

The local run broke **busy is not an outage**, and was not run again on that commit.
At one client, 2,600 notes of the burst ended with `ErrUnreachable`. The one error that the record keeps is "in doubt: no operator answered in time: operator 4 answers only pings".
The ten hosts were running on the same machine and disk. No node logged anything during the burst.

The cause is not confirmed. Reading the code gives two candidates. `379980b` narrowed the client's guess that a timeout was spent in a queue: it no longer counts
that a note was never sent, or that an operator has served since the call began. And one `NotReady` within the timeout switches that guess off.

`9cb7e47` fixes both. A timeout is now judged by all that happened since its call began, and a later "busy" or a saved note voids a `NotReady`.
A unit test reproduces each candidate. Which of them struck in that run is not known.

**That did not end the fault.** [At `9cb7e47`](#the-43-checks-at-commit-9cb7e47) the local run and the 15 machines pass, but the ten hosts break the same check, and were not run again.
At one client, 6,276 notes ended with `ErrUnreachable`, and the error kept is "refused: no operator answered". There the 32 clients share four cores.
A guess from the code, not confirmed, is that the client had no connection that it had heard from lately, which still rules out a queue.

## The review of changed tests, from `c89f872` to `00f94b9`

This review said that no fault test had been eased. That was wrong: `a5685e9` and `ea0e0c2` are in its range, and
[three more commits](#five-tests-were-eased-and-have-been-put-back) did the same. No break was dropped. These are the losses and gaps that it listed.

| where | finding |
| --- | --- |
| `TestOverdraftsDoNotStarveFollow` | Its limit of 10 s now grows on a machine that is slow to set the test up. |
| `line.call`, in the node's tests | It repeats a call that hears "busy", so those tests would not notice an idle node that says so. |
| `TestSendersSpreadToANewNodeAndLeaveWhenItRetires` | It now covers only nodes that are idle. |
| `e2e/stored` | A wallet's old payment id is now tested with an imitation of the first release. The upgrade above used the real one. |
| `internal/node/heap` | The tests restate the formulas. Nothing tests what `Tune` measures, or that it ever collects. |
| The oracle's rule for mail that leaves before its fsync | It is sound for appends. It had no case for a page of a lane, and now has one. |

## Five tests were eased, and have been put back

| commit | what it eased | now |
| --- | --- | --- |
| `d901a4b` | The simulator waited up to 40 s for voters, before it gave two standbys their 3 s. That hid [a real outage](catch-up.md#a-rival-that-was-the-nodes-own-past). | The wait is gone, and the outage is cured. The twins are still ended first: seed 94217 had blamed the standbys for a twin that outlived the storm and won the chain. |
| `7584680` | The local test dropped a failure of **latency returns**. | It holds every check. |
| `a5685e9` | Two stories ran at about half pace, and ended before the burst. | Both run at their first pace, through the burst. The load still ends before the burst is read back, which is after all that the checks time. |
| `ea0e0c2` | The 10 s of `TestOverdraftsDoNotStarveFollow` grew with the time of its set-up. | It is 10 s. The test takes 0.2 s of that on two cores, with the race detector. |
| `6257398` | `line.call` repeated any call that heard "busy", so an idle node that said so passed. Declined writes could [leave one so](overload.md#a-cost-that-never-came-back). | It calls once. |

## The data path's first runs

None of these passed with power loss.

The manual was read again at `aa2a6eb`. These promises were new or unchecked, and `64c8e01` added them, which makes 46 checks.

| page | promise | checked by |
| --- | --- | --- |
| Treasury, Money | A desk hands over its balance and debts. Payments to it come back, and wallets spend through its heir. | hand-overs lose nothing |
| Money | A deposit from an unlisted sender goes back once, and credits nothing. | unlisted deposits go back |
| Wallets | A wallet pays from its key alone, beside a rival, and each id pays once. | rivals pay once |
| Runbook | After all five stop together, any three that have not rebooted serve. After one stops and then four, any four do. | bare majorities serve, with two new faults |
| Operators | A rotated key keeps its disks. | The same, with a new fault |

The three checks fail on doctored records, but no broken build has tried them. Totals, `fate`'s new answers and the share of returns stay unchecked under faults.
The stories' first draft hung: `Receive` and `HandOver` failed while `Follow` ran on the same writer. `Follow` now gives way to them.

| run | commit | verdict |
| --- | --- | --- |
| local, one node to an operator, 200 notes/s | `b8ac921` | All 46 pass. 22,761 notes were acknowledged, and the longest stall was 0.9 s. |
| ten hosts | `6fb0f6f` | **40 pass, and 6 are broken.** None of 450,311 acknowledged notes was lost or doubled. |
| 15 machines, 3,000 notes/s | `6a13a49` | **No verdict.** The check's own disk filled up. Its folders took 5 GB on the ten hosts, at a third of that rate. |

The ten hosts began on a machine with a load average of 1,400. Nodes took up to 27 s to open their disks, so the plan fell behind and its faults
overlapped. That probably explains two stalls of about 40 s, which broke **writes continue** and **twins do not lock a chain**.

**It does not explain the other four.** Two stories each began a removal of a desk with `Client.Amend`, early in the run, and had no answer that
ended it ten minutes later. One should have left after its hand-over, and the other should have got `ErrStranded`. The network served other
clients for most of that time. The record keeps only the last error, which is the check's own cancellation, so the cause is unknown, and may be in the check.
The money was never read back, so the two new checks that this broke show no loss.

The likely cause was found later. `Amend` needed a folder for temporary files, and the rig mounts over `/dev/shm` and `/run`. With `TMPDIR` set to a
missing folder, the same commit breaks four checks in the same way on a healthy network, and with a good one it passes. That run's `TMPDIR` was not recorded,
so this is no proof. `Amend` now works in memory if it must. No other way to hang it was found: 40 hand-overs through frozen and restarted
majorities, with a rival that took the desk's chain, all ended (`TestADeskLeavesThroughOutagesAndTakeovers`).

### Upgrades to `64c8e01`

Each old release ran three desks, three wallets and a bank by its own commands, with 42 transfers under ids, 12 proofs and 13 notes left waiting.
An old client sent notes throughout. Each upgrade was made once plainly, and once with eight kills of every node during its first start.

| from | result |
| --- | --- |
| `e5b2282` | Every note (63,198 and 84,288), balance, id and statement was there, also after an operator was wiped. The longest stalls were 0.9 and 2.1 s. |
| | **The carry-over failed.** A wallet that collected an old payment after its upgrade counted that debt twice, so its payments came back, again and again. `51b4505` is the fix. |
| `b39d9fb` | **The changelog's first step failed.** A node that had stopped cleanly waited for operators that it could not read, and `node ready` never passed. |
| | Going on without waiting lost none of 56,032 notes, and nothing else, but writes stopped for 14.6 s. The step now says to use SIGKILL. |

The old proofs verified in the runs with kills. The plain run from `e5b2282` gave `verify` flags that do not suit receipts and certificates.
Neither fix has been checked independently.

## The 41 checks, at commit `84f4629`

All three runs are of commit `84f4629`, with three nodes to an operator. One pass each does not rule out a rare fault.

| | 15 machines | ten hosts | local, `--seed 3` |
| --- | --- | --- | --- |
| verdict | All 41 checks pass | All 41 checks pass | All 41 checks pass |
| notes offered, in the main load | 1,486,682 | 581,784 | 195,350 |
| acknowledged | 1,339,048 | 541,787 | 178,012 |
| of those, lost, or consumed or paid twice | 0 | 0 | 0 |
| longest stall, outside the outages and their allowances | 2.6 s | **7.5 s** | 0.9 s |
| the burst: saved | 189,678 | 178,430 | 863,335 |
| busy | 762,606 | 809,813 | 136,665 |
| in doubt, since a connection was lost | **47,716** | **11,757** | 0 |
| median send before the burst, and after it | 16 and 14 ms | 21 and 13 ms | 4.9 and 4.6 ms |

The 15 were virtual machines of 2 cores, with `remote --for 450s --rate 3000` on a further one of 8. Two operators lost power, and all five twice, once on slow disks
and bad links. Links were cut both ways, one way, and into 2, 2 and 1. There were also pauses, a wiped disk beside an old one, a clean reboot with two down,
a replayed image, and a replaced operator that the majority then needed. The other two runs shared a busy machine.

- **In the burst, connections were lost,** and their open notes ended in doubt without `ErrBusy`. No check forbids that. At that commit a node closed the
  connection of a client that read its refusals late. It now [slows such a client](../docs/internals/flow.md#limits) instead.
- **The stall of 7.5 s was in the burst,** at a desk that crashes every 4 s and shares the bursting process's four cores. Before the burst the longest was 2.6 s.

## A burst was reported as an outage, at commit `9d8cc21`

The 29 earlier checks passed on ten hosts: 454,501 notes offered, 425,040 acknowledged, and a longest stall of 2.7 s.

The first burst broke the new check **busy is not an outage**. Of 1,000,000 notes, 668,973 were saved, 162,077 ended as busy, 28,867 timed out with another error, and the
rest matched `ErrUnreachable`, at 22 of the 32 clients. Those notes had timed out in a queue before any operator said "busy". One fix would be to call every operator that answers
pings busy, but then a desk would call a stuck network healthy. So a timeout is busy only if an operator has served that client since the call began.
The next burst had 698,024 saved, 301,976 busy, and no other error.

That was only half of it. On ten hosts, where the load has four cores, 16 clients still blamed the operators, and so did 2 on 15 machines at `85d4d60`. All other checks passed in both.
Those clients had thousands of notes waiting, ran hundreds of milliseconds late, and had often never sent the note. Judging by the mean lateness of timers left 2 clients wrong, since punctual timers dilute a long stall.
Since `3dba7c1`, one timer that is 200 ms late, or a long queue at an operator that is heard from, makes the timeout busy, unless an operator has said that it cannot serve.
The clients are still slow in such a burst: with two or three cores they saved 117,334 and 209,623 of the million.

| run | acknowledged | longest stall | verdict |
| --- | --- | --- | --- |
| ten hosts, `c93dff8` | 525,983 of 566,097 | 4.1 s | All 41 pass |
| 15 machines, `ec85eb4` | 1,371,702 of 1,504,510 | 2.7 s | All 41 pass |

## The new faults bite

A node built with the break "a mark alone proves a disk" failed 19 checks in a local run that began with the replayed image: 279 writes or roots were answered
wrongly in an outage, and 90 notes were never consumed. With `KeepUnhandled` off, the market's software missed 76 deals in 10 s.

## One machine, at commit `7ba6ae7`

All three runs of `hosts`, with power cuts and slow disks, on 8 cores of one virtual machine that was busy with other work.
Three passes do not rule out a rare fault.

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| verdict | All 29 checks pass | All 29 checks pass | All 29 checks pass |
| notes offered | 454,488 | 454,500 | 454,500 |
| acknowledged | 426,365 | 426,740 | 426,220 |
| of those, lost, or consumed or paid twice | 0 | 0 | 0 |
| longest stall, outside the outages and their allowances, and apart from desks with twins | 1.5 s | 3.1 s | 1.4 s |
| takeover, median and worst | 0.1 and 1.4 s | 0.1 and 1.6 s | 0.1 and 0.8 s |
| wallets' first sends that failed, of about 280,600 | **26** | 0 | 0 |
| wallets' first sends that were saved after more than 2 s | 301 | 72 | 34 |

The last three rows leave out what began from 1 s before an outage to 2 s after it. A takeover is timed from opening a twin to its
first signature, and each run has 198.

**A send can time out although there is a majority**, and no check forbids it. In run 1, 26 sends begun within a second ended in doubt
after 6 s, as two operators went from very slow disks to losing 25% of their packets. The 21 that were repeated were saved.
Every send that took over 2 s, and the stall of 3.1 s, also began within 4 s of that change.

## Separate machines, at commit `ff050bb`

Five operators on virtual machines with 2 cores each, and `remote --for 290s --rate 3000` on 4 cores.
That run had eight desks, and 21 of today's 29 checks.

| | |
| --- | --- |
| power cuts, with unsynced writes lost | One operator; two, three times; all five, twice, once on slow disks and with every write counter deleted |
| links | Cut 2 from 3, both ways and each way alone; cut 2, 2 and 1; 3% loss on three; 25% loss with reordering on two |
| others | Two paused; two disks at 30 operations a second; a wiped disk and an old one at once |
| notes | 870,143 offered, 764,741 acknowledged, none of those lost, and none consumed or paid twice |
| longest stall | 1.3 s, outside the outages and their allowances |
| verdict | Every check passes but one: **twins' refusals are final** is broken 97 times |

At that commit, a twin that had no majority, or had been fenced, reported a repeated payment as refused although the earlier writer
had paid it. Such a writer now [answers in doubt](../docs/apps.md#the-go-client). The runs on one machine pass that check.

## On two cores

At `84f4629` the local check failed once, while it shared two cores with the end-to-end tests. For about a minute its client heard nothing in time from an
operator that was up, and three desks saved nothing for 29 to 53 s. No promise about notes or money was broken. Alone on two cores it passed six runs of six.

The likely cause is the machine's scheduler: every detached node has a session of its own, Linux shares CPU between sessions, and the check's client
shares one session with all other tests. That was not confirmed by a trace. The test is unchanged, and the test command now runs one package at a time.

## On seven busy cores

These are of commit `18cc72f`, with three nodes to an operator and the default rates. Each was run once, with the 15 nodes and the load on seven cores
of a busy machine. That is too few: a send took about 0.1 s with no fault.

**Nothing was lost, repeated or forked, but neither run passes.**

| | local, one round | ten hosts, the whole plan |
| --- | --- | --- |
| checks that hold, of 52 | 50 | 48 |
| notes acknowledged, in the main load | 501,571 | 663,661 |
| longest stall of a desk without twins, outside the outages and their allowances | 11.7 s | 10.6 s |
| the burst: saved, and busy | 268,113 and 731,887 | 223,437 and 776,563 |
| median send before the burst, and after it | 78 and 74 ms | 98 and 120 ms |

| broken | where | how |
| --- | --- | --- |
| writes continue | both | One desk had the stall above, during the burst. |
| twins do not lock a chain | both | Four stalls in each, of up to 18 s, and one of 60 s around an outage. [A takeover outlasted the 4 s to the next](bugs/unreproduced-sightings.md). |
| one twin wins | ten hosts | 3 of 63 pairs took over 10 s to pay. |
| outages refuse | ten hosts | 73 new writes [ended in doubt](bugs/hung-disks-leave-a-new-write-in-doubt.md), and 83,831 were refused. |

One step of the plan failed too. A node that was rebooted while shards moved to it, with two operators down, was ready after 18 s, where the plan allows 15.

With more cores, both runs of `224d31f` passed. [The check's page](../promisecheck/README.md#results) has their figures.
