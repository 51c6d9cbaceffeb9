# One token's reads held up everybody's

**Found by** two models, testing limits and the archive. A client that asked for a 4 MiB page again and again made other wallets' payments take 8 to 17 s. One that looked up old notes within its rate made other tokens' audits fail.

**Cause.** Pages waited for a round in one queue, and the teller's fetch waited at its end. The 32 places for reads of the archive went to whoever asked first, and all others were declined.

**Fix.** Both wait in a `host.FairQueue`, where tokens take turns. A turn is a page's bytes, and not one call, or else a token with many small reads would get two of them in a round. The reads of a closed connection still take their turn, but only from their own token, and end after 3 s.

**Tests.** `TestAFetchDoesNotWaitBehindAnotherTokensPages` and `TestOneTokensReadsOfTheArchiveKeepNoOtherOut`.

**Cost.** Once a hung archive holds all 32 places, a client waits 2 s for the refusal that it used to get at once.
