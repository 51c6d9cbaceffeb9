# A wallet that was named as a desk could never spend again

**Found by.** A model that tested the money rules on real processes.

**How it showed.** A wallet's key was added to a treasury, which it could not join. Each of its payments then came back, and the key could not be removed.

**Cause.** A desk owed nothing to any address in its roster, whatever was on record, and recorded no new debt to one.

**Fix.** The record counts, and a note's stamp says whether it is a colleague's. A desk records a debt to any payee until it has consumed a payment of that
payee's as a colleague. [Such records are void](payment-before-joining-is-counted-twice.md) if the payee has joined. A return is held to the debt by the same rule, or this wallet could both spend a payment and return it.

**Test.** `TestAWalletThatIsNamedAsADeskStillSpendsItsMoneyOnce`.

**Rejected.** Refusing the change would not do: the key can begin its chain after it is listed. Asking the operators before each payment would not either,
since a payment that is passed on is made where nothing may wait.

**Cost.** A payment to a colleague that has never paid this desk edits one record, as a payment to a wallet does.
