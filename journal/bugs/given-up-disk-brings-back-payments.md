# A disk that a recovery gave up brings back payments, and never catches up

**Open.** Only the runbook has changed: it now forbids the step that causes this.

**Found by** a look into a node that stayed at "catching up" after it was given back a disk from before `node recover`.

**To repeat it,** on `dev up --desks 2 --tellers 0`:

1. Deposit 500 at desk 0, receive it, and pay desk 1 one dollar.
2. Kill operators 3 and 4. Pay eight more dollars, one at a time.
3. Kill 0, 1 and 2. Copy the data folder of 0, and delete all three. Start all five.
4. Run `node recover` on all five, and `reconcile` for both desks. Desk 1 receives. The balances are 499 and 1, which is right.
5. Stop 0, put the copy back, and start it. Pay one more dollar, and have desk 1 receive.

**How it showed.**

- Desk 1 received nine payments. The balances were 498 and 10, so **8 dollars had been made.** `audit` passed. The balances were read in one run, and the mailbox had the extra notes in four more.
- Operator 0 stayed at 1023 of 1024 shards, for the 12 to 25 s that four runs waited. Neither its log nor `node status` said why. The other four served. With an empty folder it voted within 2 s.

**Control.** A disk from before the recovery that held nothing which was lost voted within 3 s, with and without a reboot.

**Cause,** from the design and not from a trace. Peers fetch the runs that they lack from any holder, so the lost notes spread again. The payer had reconciled while they were gone, so it has no debit for them.
Its chain has also gone on from an earlier transition. The old disk has committed other transitions at those numbers, so the peers' pages never join on, and that shard never becomes current.
To stay out of that shard is safe, but no rule chose it.

**What a fix needs.** A replica whose disk is from before a recovery that did not merge it must drop that copy before it offers any run. The [recovery mark](../recovery-mark.md) may be enough to tell.

**Not tried.** Whether a close notices the money, and whether `node mark-recovery` and a second `reconcile` with the payee's rows take it back.
