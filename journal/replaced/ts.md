# Replaced checks: the TypeScript client and the page

| Check | It pinned | What guards its promise now |
| --- | --- | --- |
| In `ts/test/draft.test.ts`, the eleven on which desks a payment goes through, and in `heirs.test.ts` that on lines of heirs | Shares, parts and carried debts | The conversion vectors, `earlier.test.ts` and the choice of a source in `advices.test.ts`. `heirs.test.ts` still has a long line and a circle. |
| "a return is credited once, only as it was paid" | Tags | The same, in `earlier.test.ts`. For today's payments: "only as far as its sender was paid". |
| "an heir's refund is the return of the wallet's payment" | Heirs that act for wallets | The booking vectors: that refund made a debt, which is swept. |
| "a bounce whose payment has no salt goes on waiting" | Waiting for the state folder | "…moves nothing", as in Go. |
| `inbox.test.ts`: five fetches of three notes | Where the memory ends | The same, with four. |
| `TestTheBrowserClientPaysThroughTheDesksThatOweIt`, and the parts in `…ResumesFromAStoredRegister` and `…GuessesNoFate` | Parts | `TestOneKeyIsUsedFromGoAndTypeScriptInTurn`. The other two pay from the key's own balance. |
| `TestTheWalletPageSaysWhereAPaymentIs` | "Waiting for desk" | `…TakesBackWhatNobodyHasCollected` and `…SaysThatItsTellerIsDown` |
| `…FollowsAPaymentThroughADeskAndBack`, and a wallet's return in two tests of the page | Wallets that return a treasury's money | `…ThroughATellerAndBack`. A desk turns the payment down, or it is from the key's own balance. |
| The count of transitions in `TestTheTwoClientsReadEachOthersSnapshots` | That every refusal is a transition | `TestAnIDThatTheBrowserRefusedIsPaidByNoOtherStore`, from each source |
| One payment of two treasuries' money in `TestTheWalletPageSpendsTheMoneyOfTwoTreasuries` | Parts | The same test: the page says why not, and pays it in two. |
| The outside case of a locked wallet's key on disk | **Collect** for a desk's payment | `TestNoFileOfTheBrowserHoldsTheKey` |
| The outside cases of an unmade and of a repeated payment's fate | A payment that waits at a desk | `TestTheBrowserClientGuessesNoFate` |
| The outside case of a listed desk that vouches for a payer | A treasury with no tellers that pays a wallet | "a desk that is only listed does not vouch for a payer" |
| `TestTwoBrowsersTakeTurnsWithOneKey` | That wages are spent in the wallet's chain | The same test for orders, and `TestTwoBrowsersTakeTurnsWithOneChain` |
| `TestASavedKeyBringsBackTheTokenAndWhatTheChainKnows` | A history with no memos | `TestASavedKeyBringsBackTheTokenAndTheHistory` |
| One read of the balance after the page has paid, in many tests | A balance that is in the wallet's chain | They wait for the same figure, which an advice brings. That is looser. |
