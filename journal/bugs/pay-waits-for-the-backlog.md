# TypeScript's `pay` waited until a whole backlog was cleared

**Found by** a model that checked a record of requests.

**How it showed.** With 15,360 advices waiting, `pay` returned long after the shop had the money.

**Cause.** It waits for an overdue clearing, so that a program which closes at once still clears. That wait had no end.

**Fix.** It waits for one timeout at most. The clearing goes on behind it, a page at a time.

**Tests.** `ts/test/overdue.test.ts`.

**Cost.** A program that closes at once takes several payments to clear a backlog.
