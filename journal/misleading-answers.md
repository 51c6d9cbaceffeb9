# Answers that could mislead

| Answer | Rule now |
| --- | --- |
| A waiting close named a desk for a sender that a silent colleague had repaid | Until all have answered it is a doubt. Dropping it would have let one silent desk hide a forged deposit. |
| `--new-root` took a fault off the live page | A close that has not ended keeps the faults of those before it. |
| A full mailbox was blamed on the treasury | It is an error of its own, with its own advice. |
| A time that had waited through a sleep passed for fresh | After the clocks have parted, a time counts only if it shows the sleep, answers a question asked since, or keeps coming for 5 s. |
| A new loop logged that the data folder was empty | A loop with no folder says just that. The node cannot tell a new one from a last one whose folder was deleted, and treats both alike. |
| `node ready` blamed another node for its own hung archive | The copy was ailing for want of this question's listing, and the node reported only the keeper's hourly check. It now reports both. |
| A bank needed two runs of `receive` to turn down a leaver's payout | It asks for the payer's heirs first, as it did at the bounce. Waiting for the bounce would need a timer, since nothing says when one is due. A stranger's payment asks nothing, so that junk costs no more calls. |

## Two that resist

**A wallet that has only swept money gets `provisional`.** A sweep takes an entry's number and advises no account that is not open. So the wallet sees a balance, and entries that no advice tells of.
That is also just what it sees while the advice of its first credit is on its way, and that advice may be dated inside the period. The two cases have the same mailbox, chain and answer from the teller, and different closing balances.
Letting such a row pass in `holdsFor` would call the second case final and wrong. Only the teller could tell them apart, by advising swept money when an account opens, which would not help the accounts that are open already.
The statement says that it is provisional, and to run `receive`.

**A node that has missed a commit counts consumed notes.** Until it compares itself with a majority, its state is that of a node which has missed nothing. Comparing at each question is what the guards do, and takes up to minutes with many shards, where the page asks every few seconds.
Capping its counts at what most operators report was weighed. Their reports are cached and name only their deepest mailbox, so a count would be too low after each burst, and a second mailbox could still be too deep.
Neither was built. `status` now says when most operators count fewer than the deepest one, and the page shows its own operator's count.
