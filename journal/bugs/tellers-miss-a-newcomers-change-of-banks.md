# Tellers missed a change of banks that a newcomer applied

**Found by** a model testing an earlier fix. For up to 2 s, wallets could still pay the removed bank.

**Cause.** A teller judged the notice's sender by the roster that it already had.

**Fix.** The notice only makes a teller read the roster, so it is known by its words and counts from anyone.
To announce each new member too would have left a hole whenever that announcement failed or came second.

**Test.** `TestATellerHeedsAChangeOfBanksThatANewcomerApplies`.

**Cost.** A stranger can make a teller read the roster once for each page of notes.
