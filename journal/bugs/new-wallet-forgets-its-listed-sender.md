# A new wallet forgot the senders that it listed

**Found by** a model that tested the money.

**How it showed.** `receive --credit-from BANK` with an empty mailbox exited with 0. The next `receive` sent the bank's deposit back.

**Cause.** The list lives in the chain, and a chain is not begun for the list alone, since its key could then never join an account.

**Fix.** Until the chain has begun, `receive` keeps the list on a side chain, and it reads that wherever the chain records none.
Both libraries, and so the page, read it too if the chain records none, and put it into their next transition. They ask only once a stranger's note waits, or if nothing else says whom to credit.

**Tests.** `TestANewWalletKeepsTheSendersThatItLists` and `TestTheBrowserClientCreditsTheSendersThatANewWalletListed` in e2e, and `TestAWriterCreditsTheSendersThatWereListedBeforeItsFirstNote` in client.

**Cost.** One more read for each `receive`. In the libraries, one for each page with a stranger's note, for a wallet that lists nobody.
