# A teller's thief froze a wallet's balance for good

**Found by** a model trying the suspected faults. The thief numbered its advices 2⁴⁰ too high, and the wallet ignored the recovered teller.

**Cause.** A wallet believed the highest number, which the signer chooses.

**Fix.** It believes the latest transition, which operators vouch for, and which orders the generations. A generation inside the number would not do: a thief can claim any. A held statement leaves late with an old balance, so it goes by its number, and the wallet keeps two bounds on its view's time.

**Test.** `TestANewKeysAdviceOutranksAThiefsInAnyOrder`, ts/test/rank.test.ts, and the vectors of booking.

**Cost.** A record of about 40 bytes for each treasury in a wallet's chain. A view that 31ef0d4c has frozen stays so, since it has no transition.
