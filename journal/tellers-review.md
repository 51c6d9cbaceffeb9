# A model's review of the tellers' rules

**Problem.** Only their author had attacked the [tellers' rules](tellers.md), and they are cheapest to change before any command uses them.
A language model that wrote none of them read the plan, `internal/money`, the slips' sealing, drawn ids, `internal/teller`, the TypeScript bookings and the random economy. No person has reviewed them.

**Method.** It listed what the economy's actors never do, and wrote a test against the rules for each suspicion. Those tests are in `internal/money/cheats_test.go`, and each fails without its mend.

## Mended

| fault | why the economy missed it | the rule now |
| --- | --- | --- |
| A teller signed "paid" for an order that it never paid. It compared 8 bytes of terms, and a birthday search found two orders with the same ones in 4.5 billion hashes, or six minutes on two cores. The wallet paid 512, and got an advice for 8,192. An advice is meant as evidence. | No actor searches. | The record has 20 bytes of a digest of the whole payment. That adds 12 bytes to an order's 109. |
| Anybody could sign a message that names another payer, or another payee, and it was read as good. | No actor sends a message. | A message is from its signer to its recipient, or is unreadable. |
| A listed lone key could pay in anybody's name. | The oracle judges a credit by its signer alone. | Only a member pays in another's name. |
| A bank could move a desk's earlier debt to it into any wallet, by an earlier return without the payout flag. The guard was on the other path only. | The shady bank forges only slips. | Both paths end in one guard. |
| A desk kept a returned payment that it had passed on for an auditor, or another listed key that had not joined. | Only plain wallets have payments passed on. | The money is the desk's if a desk paid it as its own. |
| Money that was paid out of suspense, and came back, became the desk's own. At a teller it lost its owner's name. | The oracle expected just that. It now refuses it. | A record keeps the owner, and the money goes to suspense again. |
| A teller said that a desk had swept while a sweep was still on its way, because it counted a later sweep in its place. | It takes three sweeps in one order, with an inquiry between. | Each sweep after the first end has a total too. |
| A teller got the whole memo of a payment that a desk passed on, and not the 200 bytes that the manual states. | The oracle reads no memos. | The desk cuts it. |
| An application's words of over 200 bytes made a return that its payer could not decode, so the money was lost. | The only words are "sold out". | The rules cut them. |
| A stranger with a full mailbox could add live records to a teller for ever, outside the pace of strangers, by deposits, transfers or false advices. | Every mailbox empties in the end. | A teller holds 4,096 such answers, and drops any more. The treasury's own money is always held. |

For the first, a digest keyed by the teller would have stayed at 8 bytes. But if that key ever changed, each repeat of a paid order would be refused.
For the last, leaving the note in the mailbox loses nothing, but lets a stranger fill that. The price of dropping is that, during such an attack, a stranger's payment to a teller's own address may not come back.

## Open

A throwaway test showed each of the first four. The rest come from reading.

- **A bank's uncollected earlier payment is in nobody's books.** If the desk recorded a debt for it, the bank reads that its money is at a teller, while the sweep enters the debt as paid out and sends nothing.
  A lone key cannot know that it is a bank. Sweeping the debt to the bank's account would mend that, but revives money that [the total counts as gone](banks.md). A fresh payout could be settled outside twice.
  [The sweep](sweep.md) now puts that debt in suspense.
- **One cent makes any number of accounts.** It passed through 100 new keys with the pace at 0, and left 302 records. Such a key is never paced again, even when it is empty.
  Keys that were never credited also leave an account each, at the pace. No account is ever deleted. Only a fee, or a least first credit, would bound that.
- A recall of a payment that was never made says "claimed", if the payee's account is open and was ever credited. So any wallet can learn that of any address.
- Nobody can recall an earlier payment that a desk passed on to a wallet.
- A verdict's key has 80 bits of digest. With about 2⁴⁰ hashes a wallet can make two of its own ids share a record. No id pays twice, but one can get a false refusal, and a lasting record is rewritten.
- A removed bank can still return all that it was ever paid, as today. At a teller that credits wallets at once, so its thief can refund any past cash-out.
- A former bank's account can be paid to nobody, until the bank is named again.
- An heir does not inherit the owners of its leaver's payments out of suspense, and keeps those that come back. It may also have said that it has swept before it inherits more debts.
- A wallet that converts after a desk has swept, and was then abandoned, shows that share twice: at its home, and in its own balance.
- A teller's thief can send an advice with the highest number, which freezes a wallet's view even after the recovery.
- A member can put a clear memo on a payment in another's name, and a teller can put words in an advice. Only an enclosure proves its payer, so the wiring must show the two apart.

## What held, by reading

- No way was found to pay an id twice, overdraw an account, or spend a credit and then have it recalled.
- A slip's signature covers its envelope, its signer and its bundle's head, so it cannot move to another recipient, stamp or kind of note. An enclosure cannot move to another payment, or pass for a note.
- A stranger's money does not turn good by way of a return, a bounce or a named heir.
- An address that shares only its first half with a victim's can give that account money, but can neither take any nor read its advices.
- One wrong guess: that a wallet could name another payer in an earlier payment that a desk passes on. Opening the note already refuses that route.

The hosts' takeover was read, and not tested anew.
