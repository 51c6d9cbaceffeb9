# A forger with many keys delayed other people's returns

**Found by** the model that paced returns, which recorded it as a limit. Returns use a quarter of the token's rate, and the rest are held. After 5,000 forged notes from as many keys, any other return waited among them for up to ten runs of `receive`.

**Cause.** Held returns take turns by payer, and keys are free. While any were held, every new one was held too, even a customer's own money.

**Fix.** A few new returns pass those that are held, and the same quarter pays for them afterwards. There are two allowances, each a sixteenth of the token's rate, and a payer gets one place in a transition.

- One is for money that the writer knows to be real: a sender's that it names, or a wallet's that the desk owes or has passed on. No stranger can use it.
- The other is for everyone else. So a flood that has ended delays nobody who comes later. The TypeScript wallet likewise gives held returns only half of a collection's share until it has read the new notes.

**Tests.** `TestAForgerWithManyKeysDelaysNoReturnOfKnownMoneyAndNoLaterOne`, and "a forger with many keys leaves room for the return of a later note" in `ts/test/draft.test.ts`.

**Cost.** None found. Held returns leave more slowly while new ones come.

## What cannot be fixed

Each has a case in `knownbugs/cases/access`.

- **A stranger's note in the midst of a flood.** The recipient sees 5,001 notes from 5,001 new keys, and not who sent them. Any rule that picks 500 is a draw, and to favour the newest only moves the forger's notes.
  To send them all at once would let the forger spend the recipient's token, which once held up a desk's payments for 47 s. To make returns free at the nodes would let one token pay itself in circles for nothing.
  A running desk sends them all, 250 a second with a default token.
- **Strangers' assets.** A stranger adds an asset only to a key that credits anyone, by its policy or its own `Accept`. That key has asked to take any amount of anything. Its list must fit in one change, so it has an end,
  and whoever comes first fills it. The last 1,024 places are for named senders. A lower limit for strangers would be filled sooner, and would refuse keys that hold more today. Under any other policy a stranger fills none.
