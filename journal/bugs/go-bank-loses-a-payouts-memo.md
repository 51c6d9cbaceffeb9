# A Go bank lost a payout's memo with its machine

**Found by** a model that followed up the known issues (`go-bank-loses-a-payouts-memo-with-its-machine`). A bank with the default options consumed a payout and lost its folder. Its next machine had the money, and not the account number.

**Cause.** Only `WriterOptions.KeepPayouts` had the operators keep a consumed payout. The commands set it, and a Go program had to know of it.

**Fix.** Every writer keeps from its chain's first payout on. The option now only adds the records that settling and returning need.

**Test.** `TestABanksNextMachineHasThePayoutsThatItHasNotHandled`, now with no option.

**Cost.** A Go bank that never calls `SetBookmark` stops consuming after 128 MiB, with `ErrUnhandled`.

**Left.** A Go desk was [mended later](go-desk-loses-its-memos.md).
