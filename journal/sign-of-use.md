# How a teller learns that a wallet is in use

**Problem.** A wallet that ran `balance` before its first payment lost that payment to a recall. Only an inquiry opened an account, and a key with no
sign of money sent none, because keys are free and each account stays for ever.

| Option | Why not |
| --- | --- |
| Always send an inquiry | Free keys fill the teller. The pace of strangers drops inquiries, so a flood would undo the claim. |
| The wallet's chain has begun | `balance` would have to begin it, and the key could then never join as a desk. It [counts as well](bugs/use-on-full-disks-claims-nothing.md), but cannot be the only sign. |
| A side chain that follows from the address alone | Anybody could read it, and write it. |
| **A side chain from the secret of the wallet and its home** | Chosen. The wallet's token pays for it, and the teller reads it only for a recall or a question. |

A key that has since become a desk counts as unused, so that its payer can still recall.
A teller's old key can still work out the secret, and so make a credit final. That moves no money, and the payee can spend it.

**Clocks.** The chain's last time was the first idea for a slow clock. It fails for a teller that was idle, and after the first slow transition. A time that
only rises lets one fast clock delay every recall. So the period goes by two parties' clocks: it begins at the later, and ends by the earlier.
A payer that lies gains only while the teller's clock is wrong too. The operators give no time that could settle that.

**Strangers' questions.** "Claimed" for any open account told anybody that an address had been paid. One answer for all that has no record would call a payment
that is still on its way arrived. So a wallet's payment to an open account now leaves a record, and the answer without one depends only on [the payment's time](bugs/old-payment-waits-for-ever.md).

## What a first sign costs

`peak-two-lost` polls 2,000 wallets a second that were never seen, and each writes its sign. A trial build could leave the sign out.
The workload was cut to 15 s, with its data in memory, on 2 cores a node of a shared machine. Each is one run.

| | with signs | without |
| --- | --- | --- |
| All nodes' CPU a note, µs | 160 | 139 |
| The busiest node's cores | 1.73 | 1.50 |
| Median ack; window, ms | 38; 174 | 30; 210 |

So signs are 13% of the nodes' work there, or about 100 µs at each. Counters gave 2 KB of log, 1.5 KB sent and up to 18 KB of garbage at each node.
**That they raised the window is not shown.** Both runs had a p99 over 120 ms in their first second, before any fault, so the machine hid it.

A Go wallet's sign is now [empty](pay-run.md#what-was-tried), which spares the wallet one key exchange.

The nodes' cost is that of any first transition: four signatures checked, a term opened, and a certificate of about 1 KB stored. None of these was built:

| option | saving, by estimate | what stands in the way |
| --- | --- | --- |
| A claim on the side chain, with no transition | Two fifths | Only a term's owner knows that a claim was granted. A wallet that asks another operator would write again, or trust a claim that only a minority holds. |
| A direct note to the side address, which the teller searches for | Two thirds | A disk under its reserve takes no notes, but still takes signs. And the note is never consumed, so it keeps its lane in memory. |
| No `Prepare` for an empty chain | A sixth | A transition that a minority took without one could outrank another that was chosen. |
| The node records the fetch itself | Nearly all | Anyone could then ask whether an address is in use. |
