# The two pages

A trial of the first release at 390 x 720, with outages, found twenty faults. Most had one cause: a page drew whatever it had, and had no way to say
"unknown" or "old". An unread balance was an empty list, which its style sheet called "Nothing yet". None of the choices below was a matter of speed,
so the rejected options were reasoned about and not built.

## Figures carry their age

Each figure of the wallet is a `Reading`: a value, when its read began, and the last error. The age counts from the start of the read, since an answer
that took 5 s is 5 s old. That rule was wrong for the operators' dots. A frozen operator takes 5 s to be found silent, so the finding was too old
to show as it arrived, and the header said "Asking the operators" all through the outage. Silence now stands until an answer comes.

The live page keeps the last view that could tell, for the root and for the mailboxes. Nodes sample their rates each second even while nobody looks.
Sampling on demand made the first rate an average since the look before, and waiting for a second sample would not fit in a sibling's 300 ms.

## Counting a note once

A note sent through five operators is five runs, and a mailbox's count is of stored notes. An index of waiting ids would make it exact, and would put
a write on every note's path for the sake of a dashboard. Instead a look reads up to 1 MiB of the mailboxes that it lists. That is exact for the shallow
ones, where 5 for 1 misleads, and an upper bound for deep ones.

## A link without a token

| option | why not |
| --- | --- |
| A shorter pass | The token in the link is the larger leak: it sends notes, and never expires. |
| No token for the holder of a pass | Anyone can found an account, and nothing could withdraw the link. |
| The token, sealed to each operator | It works offline, but the link grows with the number of operators. |
| A proof of knowing the token's signature | Offline and short, but it is cryptography of our own. |
| **A ticket that any one operator signs** | Chosen. `noterelay live` must now reach one `web` port, as its user's browser must anyway. |

The ticket and the pass both name the token, so the existing revocation withdraws them.

## The key at rest

Web Crypto can hold a key that scripts cannot export, but a wallet needs its seed for every digest of its chain, and for its backup. So the key is encrypted
under a passphrase, which is not optional. That stops a copied profile, and a domain's next owner until the user unlocks. It does not stop the server of
a page that is being used: only hosting the page yourself does. It also adds a way to lose a key, so the page asks for a backup until it has saved one.

The unlocked key stays in the tab's session storage. Asking again at each reload would be safer, but a reload is what people do when a payment hangs,
and the page must then go on settling it.

## Decimals

Notes count smallest units, and the network does not say how large those are. The page uses ISO 4217's table, from a package. `Intl` needs no package,
but its table is for display and comes with the browser, and two wallets must never read one amount differently. The review shows both forms.

## A majority is where writes succeed

`status` and the live page counted the operators that were caught up in every shard. That was wrong both ways. With one node
down at each of three operators it reported an outage, while all 52 sends were saved. In a split of two, two and one it
reported five voters, while every write was refused.

Each node now reports the shards in which it votes and is in touch with enough other voters. There is a majority if every
shard is in some report. Three other ways were considered, and not built:

- Counting voters by shard in the client misses the split.
- Having each operator ask the others adds up to 900 ms to a `Status` while one is down, and judges one link for each operator.
- Running the write's own gate for each shard is exact. But in an outage it makes every report wait, and a node waits only 300 ms for its siblings'.

The report is passive, so a link that goes silent shows only after five seconds, or at the second look, since a look probes.
That is why the client asks again if some operator was silent.

The first version appended the set to `Health`, on the guess that old clients were turned away. They may still read, so their
`status` would have failed in the middle of an upgrade. The set now follows a flag, which they are never sent.

## Paying once across tabs and pages

A check against the browser's store cannot see another operator's page, and any check before the claim can be overtaken. So a
payment carries the last transition that its user saw, and the writer checks under its claim that no later one has paid. The
same check stops the repeat of a payment in doubt. Never repeating would have been simpler, but every short outage would then
end in a question.

The chain has amounts and no addresses, so the warning about another device goes by amount alone. Direct notes leave no trace
in the chain. The page therefore asks before it repeats an old one, and cannot warn of one that another device sent.
