# Payments stop while the majority needs an operator that is far behind

**Open.** **Found by** the benchmark's `ailing-needed.json`, in which desks stand still for about 12 s: from the cut until the slow operators are well again.

**Cause.** A voter checks each transition against the chain's past and against the notes that it consumes. So it must first hold that chain, and every lane up to those notes.
By the workload's figures, the operator on the lossy link has missed 3 s of about 20 MB/s when it is needed, and the slow disk 6 s. They take in a few MB/s, so either needs
over 10 s even if it did nothing else. And while direct notes flow, its pages get only an eighth of its credit.

**Considered, and not built.**

| option | why not |
| --- | --- |
| All credit for pages | Direct notes would stop as well, and payments would still wait about as long. |
| Holding writes to the pace of the slowest operator, so that none falls behind | One slow disk would then slow the whole network. |
| A vote that rests on the owner's check | A commit would rest on a replica that lacks the chain's past. It could neither lead the next term nor refuse a spent note, so the rules for both need a new design. |

The last is the real cure. Nothing is lost or doubled meanwhile: payments end as busy or in doubt.

**Test.** `knownbugs/cases/stalls/needed-slow-operator-stops-payments.sh`, which is expected to fail.
