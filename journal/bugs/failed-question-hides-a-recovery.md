# A failed question hid a recovery

**Found** after the fix for [lost verdicts](repeat-believes-a-lost-verdict.md).

**Cause.** If no operator said when they last recovered, a wallet took that for never. So it could believe a verdict that was lost.

**Fix.** It then assumes that they have just recovered, in Go and in TypeScript.

**Tests.** `TestAWalletAssumesARecoveryUnlessAnOperatorSaysOtherwise`, `ts/test/recovered.test.ts`.

**Cost.** After such a failure the wallet asks its teller, though its advices may be right.
