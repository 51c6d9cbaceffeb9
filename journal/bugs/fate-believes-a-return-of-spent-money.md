# `fate` believed a return of spent money, and `bringsBack` a forged notice

**Found by.** The model that made [an earlier fix](payee-makes-fate-say-returned.md), by reading. The tests below then showed both.

**How it showed.** A changed wallet spent a part of a desk's payment, and then returned all of it. The desk's `fate` said `returned` until its writer dropped that return. The balances were right.
And TypeScript's `bringsBack`, called with two arguments, took the notice about a direct note for a payment's return.

**Cause.** `fate` checked the return against the payment, and not against the desk's debt. `bringsBack` assumed that the note was direct.

**Fix.** If the payment left a debt, `fate` believes a waiting return only while that debt covers all of the payee's notes that wait to draw on it. It cannot know their order. Otherwise it [says `unknown`](fate-says-consumed-of-a-true-return.md) until the writer has decided.
The TypeScript client has no desks. `bringsBack` requires its third argument, and throws where the answer would depend on a missing one.

**Wrong guesses.** The first version also counted the returns that it had refuted, and then doubted the true one. An existing test caught that.
For `bringsBack` no default is right: one believes the forgery, and the other misses a true notice.

**Tests.** `TestFateBelievesNoReturnOfSpentMoney`, and the last in `ts/test/fates.test.ts`.

**Cost.** While such a return waits, `fate` reads the desk's chain from the payment on. A TypeScript caller of `bringsBack` must add `sent.direct`.
