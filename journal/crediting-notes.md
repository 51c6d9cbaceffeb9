# Whose notes an unattended desk credits

**Problem.** Anyone with a token can write any amount in a direct note, and `desk run` consumes with nobody watching.

| default | verdict |
| --- | --- |
| Credit everything | A stranger mints the treasury's balance, and can use up its 16,384 assets. |
| Credit outputs, and no direct notes | The first idea, and no safer: a wallet sends itself a direct note, consumes it, and pays it on with a valid stamp. |
| Leave doubtful notes in the mailbox | They fill its quota, and every drain reads them again. |
| Credit outputs of the same account, and listed senders; consume and report the rest | Chosen. |

The price is that an honest outside payer is debited while the desk credits nothing. That mistake can be mended, since the event
keeps the sender and the amount, and a listed key can send the same again. Value that was minted and paid out cannot be called back.

**The Go library** credited everything when `Accept` was nil, on a desk's chain too. Taking the daemon's rule as its default would have
had existing programs spend their deposits uncredited, with no error. Stopping only at an outsider's note would pass in tests, and let
a stranger stop the desk later. So a bound chain with no `Accept` stops at its first `Receive` or `Follow`, before it reads a note.

## Returns

**Problem.** The price above was too high. A user's trial paid 200 from a wallet to a desk: saved, consumed, debited, and credited nowhere.
A forgotten flag, a slip in a comment, or 16,384 junk assets did the same. And a wallet credited whatever a stranger wrote.

An ordinary refund would turn invented money into a desk's payment, so a return is marked, and only the payer credits it. How does a payer with only its key check one?

| option | verdict |
| --- | --- |
| The return carries the payer's own signature | It proves that the note was signed, not that it was committed. It also needs the whole memo. |
| Open the header's hash of the outputs | The recipient knows one id, and the hash needs all. |
| Ask the operators for the transition at each return | A read in the middle of drafting, which any stranger can cause. "Not returned before" still needs a record. |
| Record each output's id, recipient and amount | About 70 bytes a payment, at every operator, for good. |
| Record a tag of 8 bytes, keyed with the payer's seed | Chosen. Unkeyed, a recipient could search for a second match offline. |

Only the last was built. The tags, the policy and all later records share one mechanism: a private map whose edits are in the change.
Putting the policy in every checkpoint was the other choice, but a desk with few assets makes every transition a checkpoint.

**A full payer.** Leaving its notes in the mailbox would let it fill that mailbox. So they are consumed, and the return waits in the map.

**Flag, key file or chain.** "The key file beats the chain" has a standby undo the flag that the desk ran with. "The chain beats the key file" ignores an
edit, and burns the new bank's deposit. So the chain remembers a digest of the lines that it has seen, and the newest word wins.

**Assets that differ in case** get a warning. Turning `usd` away would burn a direct deposit, and junk `usd` that came first would block `USD`.

**Do the tests notice?** Five faults were put in by hand, and each failed a test: no return, a return credited twice, a return of spent money,
a draft that ignores the pipeline's edits, and a takeover that drops edits. The two random economies then passed 15 seeds each.

## Deposits from a sender that is not listed

**Problem.** A desk that ran with no list consumed a bank's 5,000, credited nothing, and the bank's `fate` said "consumed". A restart with
`--credit-from BANK2` did the same to the first bank, since the flag replaced the list although its help said "also".

| option | verdict |
| --- | --- |
| Leave the note in the mailbox | The sender sees "waiting". But any token could then fill the desk's mailbox for good, and each drain reads it all again. |
| Park it in the register, and credit it once the sender is listed | The sender still sees "consumed", and junk grows the register for ever. |
| Have operators record "declined" beside the spent id | No extra note, but it changes their stored format, and shows them the verdict. |
| Send it back, as any payment | Chosen. One rule covers every amount, and it costs one output for each such note. |

Only the last was built. The return has number 0 in its origin, which no tag matches, so even the previous release cannot credit it.

The flag now adds. Refusing a list that omits a sender was the other choice, but that stops a service at its next restart.
The running desk's API does not change the list: its secret could then mint, where today it can only spend.
