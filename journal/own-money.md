# No limit drops a treasury's own money

Three faults had one shape: a limit that guards against strangers was applied to money that has nowhere else to go.

## An heir at its limit of assets

An heir with 17,408 assets sent a leaver's 500 GOLD back. The leaver closed, the return bounced, the heir could not credit that either, and consumed it.
Inherited returns went the same way.

| option | verdict |
| --- | --- |
| A higher limit for own money | A checkpoint must fit 1 MiB, so there is always a last asset. |
| The leaver checks that the heir credited its balance. | Its hand-over cannot be undone, so its wallets would be stuck. It does nothing for later returns. |
| Keep the amount in the register. | A second kind of balance, which every reader, disclosure and statement must learn. |
| A note that cannot go back waits until it fits. | Chosen. |

I first let the leaver's balance go back and wait as a bounce. Nothing was lost, but `inbox` cannot read a bounce, and every command exited with 0. So a colleague's payment waits too, where
it can be seen, and keeps its desk from leaving.

Waiting alone was no cure, since an asset stayed listed at 0 for ever, and an heir with such a bounce could not leave either. Readers already replace their list at a checkpoint.
So a full desk now drops its assets at 0 in one, with no new format, and can always make room by paying one asset to a colleague. Wallets need neither rule:
their own returns are of assets that they list, and what they cannot keep goes on to the payer's heir.

## A long line of heirs

Operators and both clients stopped after 64 heirs, to end circles. An account has room for 1,023. Clients now stop at a desk that they have passed, or at a closed one of another account, and
the Go client walks past each closed desk once. Operators cannot remember a bounce's path, so they count to 1,023. A circle then makes 16 times as many copies, at the same
256 KiB a second. A bounce that an earlier release dropped at its 64th heir is still in that closed mailbox, and is not passed on again.

## Returns that wait for what needs their room

An heir's return waits until the closed desk's bounces are booked. With a quota of 20,000 bytes, 120 such returns filled the mailbox, and no bounce got in.
Reading for all that such a return awaits found three things that needed room:

| It awaits | Now |
| --- | --- |
| Bounces | They pass the quota, if the mailbox's own key or account paid. A stranger can name any heir, so its bounces do not. |
| A colleague's leaving, and so its hand-over | A leaving desk's notes to its colleagues pass the quota. |
| The closed desk's own payments, by mistake: one flag stood for those and for bounces | `Standing` has a flag for bounces alone. |

Letting all of an account's notes pass would be simpler, but one runaway desk could then fill the disks through a colleague that is offline.
