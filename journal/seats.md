# Replacing an operator

## The problem

The network's id covers the operators' keys. A review as a user found that swapping one card made another network, in which no balance,
token or saved root held. The runbook's whole answer to a leaked key was to found a new network.

## What was chosen

Five seats stay, and so does the id. A handover, signed by three of the other four, gives one seat to a new key. The options were argued, and only the chosen ones were built.

| question | options | choice |
| --- | --- | --- |
| Who orders handovers? | A chain in the network, or the signers. | The signers: each signs one of a number. A client must verify handovers from its file alone, and a chain's certificate would only be three more signatures by the same keys. |
| What keeps two holders of a seat apart? | A joint quorum, or the epochs that exist. | Epochs. To the protocol a new holder is a node that replaces a silent one, so safety never rests on who has heard of a handover. |
| How does a proof name its keys? | A generation in each attestation, or trying the seat's keys. | Trying, newest first. Proofs keep their bytes. An old proof costs a failed check for each later key of a seat, once for each round. |
| How does a node take one on? | Restart its protocol, or swap a pointer. | A pointer. All nodes hear at once, so they would all restart at once. |
| How does it spread? | Gossip, as revocations do, or ahead of the mail. | Ahead of the mail, on each link and client connection. With gossip a proof could overtake its key, and be taken for a forgery. |
| How is it published? | An admin call, or the new holder's hello. | The hello. There is one step less, and the old key is not shut out before its successor runs. |
| The old key's tokens | Keep the earlier ones, or let all lapse. | All lapse: a token does not show when it was signed. |
| Its revocations | Drop them, have the new key sign them again, or keep them. | Kept. They were dropped at first, lest a thief fill the list. That was wrong: a delegated token's id outlives the key, so a rotation let revoked wallets back in. Signing again needs the old list anyway, on a disk that may be empty. Each key now adds room for 65,536. |
| How does a holder that was down hear of it? | Peers keep dialling its old address, or answer its hello. | Its hello is answered with the handovers, which are public. The same answer serves issuers and `network update`. |

## What the first sketch missed

- **A tally can outlive two handovers.** It then holds seat 0's old vote and seat 1's new one, which no generation had, and a node would store
  that as a certificate. Epochs catch it for a replacement, and not for a rotation, which keeps its epoch. Verifying each new proof would cost the loop a signature
  check a round. One handover cannot cause it, so only a process that has seen two checks.
- **"Sign one of each number" can deadlock for ever:** two drafts with two signatures each. Letting a signer leave a lost draft is unsafe by itself, since both
  pairs can change places. Moves therefore go only to a lower id. A test walks every order of signing three drafts. Four drafts with one signature each are still stuck.
- **A client can be ahead of a node.** An amended account carries a certificate, and a node that had not heard called it `Invalid`, which stops a desk.
  A seed found it. The first guess, that the simulator's snapshots lacked the saved handovers, was true and was not the cause. The answer is now `NotReady`.
- **Saved proofs are read before connecting.** An auditor with an old file failed on its own last root. It now asks for handovers first.
- **`status` with an old file** showed the new holder as silent, having dialled the old one. It now asks again.

## Old clients

Building proofs from founding keys where possible would make every write wait for three particular operators out of four, so it was not done.
After one replacement, the `send` of `e5b2282` still saved 20 of 20 notes, on five processes over loopback. It sends again when it cannot verify a receipt.
A stored certificate or root with the new key stays unreadable to it, so clients must be upgraded first.

## Cost

Verifying a receipt's proof from the cache took 1.44 to 1.80 µs before, and 1.37 to 1.68 µs after: five runs each, on a busy machine. A reply and an envelope each
gain an atomic load, and a connection gains one ping. No load test was run for this change alone.
