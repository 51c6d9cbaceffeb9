# A cent in a listed treasury hid a wallet's money in another

**Found by** a model testing the fixes for wrong network files. The balance showed the cent with no mark, and a payment's id was refused for good.

**Cause.** Three gaps. A wallet that had money looked for other accounts only while their advices waited. An id was kept only if the wallet had none of that asset.
And an advice that is consumed without trust leaves no record.

**Fix, for the first two.** A view that another of the wallet's devices wrote marks every balance. A payment that a marked balance does not cover keeps its id. Go and TypeScript do the same.

**Test.** `TestACentInAListedTreasuryHidesNoOtherMoney`.

**Cost.** A stranger's advice turns any wallet's overdrafts into errors, until it is consumed. Before, it did so only for an asset that the wallet lacked.

**Still open.** The device with the wrong file consumes the advices itself: `TestKnownACentHidesMoneyWhoseAdvicesTheWrongFileConsumed`.

| option | verdict |
| --- | --- |
| Read the last 1,024 transitions, as an unpaid wallet does | Every balance could then need an archive. |
| Record up to eight treasuries whose untrusted advices told of money | Built in both languages, and it marked the balance. But anyone can found a treasury, and its advices look the same, so one note marked a wallet for good. `ts/test/advices.test.ts` rightly failed: a stranger's advice must leave no record. Taken out again. |

**Why no client can mend it.** Take two wallets with the same file. One was paid by a treasury that a newer file trusts, and the other by one that a stranger founded. Both get an advice from a teller of an account that the file does not list,
and nothing in either tells them apart, since trust is only in the file. So any rule marks both or neither, wherever it keeps the sign: in the register, in the state folder, in the chain's tail, or by leaving the advice unconsumed.
To mark both lets one note make any wallet's overdrafts errors that no new file ends. Looking only before an overdraft has that fault too, and adds a wait for an archive. A cure needs a list of treasuries from someone whom the wallet trusts, which is a newer file.
