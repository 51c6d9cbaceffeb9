# A wallet's order, and the wait for its verdict

**Problem.** A purchase is an order to a teller, and `pay` must wait for the verdict. The only way to wait was a long `Fetch`. By reading the node's code, that costs a
check of the wallet's signature, a survey of the peers before it parks and another when the note comes, the chain's barrier and an fsync. It gives way under load, and rereads
the advices that already wait. The budget is 350 µs of five nodes for a whole payment.

## The wait

Only the last was built. The others were judged by counting their steps.

| option | verdict |
| --- | --- |
| `Fetch` from a saved cursor | A cursor holds at one process of one operator, and a start from the key has none. The signature and the surveys stay. |
| A fetch of only what arrives from now on | It needs the key, or anyone could watch any mailbox. Each of a wallet's open orders gets all the others' advices. |
| The verdict as a second reply to the `Send` | The two mailboxes are in different shards, and a second operator would have to take the order again just to wait. |
| The order's time as the advice's time, to match them | Six bytes of time can be guessed, so it needs the key too. |
| A ticket in the advice's salt, and a call that names it | Chosen. It needs no key, no peer and no state, and adds no byte to a note. |

The ticket is 4 bytes of a digest of the wallet and the `Ref`. The salt's other 4 stay random: with none, twin tellers could seal two texts under one key. A right guess shows one sealed note, and nothing else.

**What that cost.** The answer can reach the wallet before a majority has it, so a fetch just afterwards can miss it. Waiting for the majority would put a survey back on each purchase.
A client instead remembers its last answers, and waits for those only when it next reads that mailbox, or when a collection has missed one. The `pay` command does so before it exits.

## Other decisions

- **A wallet is still a `Writer`,** since programs call `Writer.Pay`. Its orders pass the writer's loop by, so two devices do not fence each other's purchases.
- **`NewID` asks nobody.** My own test of recalls then drew such an id for a desk with an empty state, and its teller refused it. So `ChooseID` looks first, and the commands use that.
- **Clearing takes only the advices that the application has been given.** A plain `Receive` would also consume messages that nobody has read, and the chain keeps no message.
- **"Unclaimed" needs a question.** No rule told a payer, and a recall cannot be the probe, since after the period it takes the money. A `Question` changes nothing and needs no transition, so `fate` fences no desk.
  A recall asks it before and after, which makes one path for desks and wallets. Each answer is a small note in the payer's mailbox.
- **An id of the kind `nrpay1.` had no record.** An old transition that pays one may lie with a minority. So a chain that this release has not written is claimed before such an id is bound to an account.

## Omitted advices

A teller omits advices to a full mailbox, and the next advice was meant to make up for them. But the last ones have no next, so the wallet saw no gap and its balance stayed wrong. Only the last option was built.

| option | verdict |
| --- | --- |
| Inquire at every read or collection | It costs the teller an answer each time. TypeScript does so after a collection that found notes, but a crash between the two loses the inquiry. |
| Inquire after many advices | A stranger's junk can fill the mailbox too, and the device that made room need not be the one that reads. |
| The teller holds one statement, as it holds a return | Only the teller knows that it omitted one. The record is in its chain, and no wallet needs new code. Each mailbox that stays full costs the teller a refused try every 30 s, which was not timed. |

## Cost

At first a wallet opened an advice at its verdict or collection, again to clear it, and also the enclosure that it had just sealed. At 15,000 payments a second, opening was 34% of the clients' CPU, and the own enclosure 8%.
It now keeps the gist of each advice that waits, which is its slip and its memo. That change was not timed by itself.

Afterwards, at 1,200 payments a second with nodes and clients on four shared cores, reading mailboxes for fetches, searches and awaits was about 2% of the nodes' CPU, without their surveys. So a saved cursor for collections was not built.
That rate is too low to judge the 350 µs, since each round's signatures then dominate.

## Limits that remain

- A key whose register is too large for snapshots, as a busy bank's is, reads its chain from the last snapshot for each `Balance`.
- `fate` and `recall` of an order read the wallet's whole chain.
- A library's verdict can come a moment before a majority has its advice, so another device may briefly show the balance from before it.
