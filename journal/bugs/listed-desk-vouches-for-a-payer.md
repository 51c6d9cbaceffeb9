# TypeScript gave as verified a payer that was only claimed

**Found by** a model that tested the TypeScript client.

**How it showed.** A listed desk of an untrusted treasury passed a payment on. The commands printed `claimed_from`, and TypeScript set `payer`.

**Cause.** One test served both for whom to credit and for whom to believe.

**Fix.** Only a trusted account's desk vouches for a payer, as in Go.

**Tests.** In `ts/test/draft.test.ts`, "a desk that is only listed does not vouch for a payer".

**Cost.** None.
