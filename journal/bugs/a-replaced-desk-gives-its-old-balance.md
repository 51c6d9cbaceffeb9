# A desk that was cut off gave its old balance

**Found by** a model testing the clients.

**How it showed.** A desk's line hung, and its standby paid 900 of 1,000. `balance` on the first machine and `GET /v1/balances` said 1,000, with no mark.

**Cause.** The desk answered from memory. So did its suspense list.

**Fix.** Both first compare the chain's head with their own, as a sale's lookup does. If that fails the API sets `may_be_old`, and `balance` asks the operators itself.
A model testing that found that a head which a recovery had taken back still passed. The head must now reach what the desk had before it asked.

**Test.** `TestADeskThatIsCutOffMarksWhatAStandbyMayHaveChanged` in internal/cli/deskd, and `TestAWriterIsNotCurrentOnceTheOperatorsHaveLostItsHead` in client.

**Cost.** One read of the head for each such call, and up to 3 s in an outage.
