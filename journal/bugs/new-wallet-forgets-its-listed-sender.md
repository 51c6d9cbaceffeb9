# A new wallet forgot the senders that it listed

**Found by** a model that tested the money.

**How it showed.** `receive --credit-from BANK` with an empty mailbox exited with 0. The next `receive` sent the bank's deposit back.

**Cause.** The list lives in the chain, and a chain is not begun for the list alone, since its key could then never join an account.

**Fix.** Until the chain has begun, `receive` keeps the list on a side chain, and it reads that wherever the chain records none.

**Test.** `TestANewWalletKeepsTheSendersThatItLists`.

**Cost.** One more read for each `receive`.

**Left.** Only the commands read that side chain by themselves. A library that collects the key's first note must be given the list.
