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
