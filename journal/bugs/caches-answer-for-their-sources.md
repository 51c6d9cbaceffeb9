# Caches answered for their sources

**Found by** models testing the clients, and one that read the code.

**How it showed.** Another device showed the old balance just after a payment. A replaced desk's `sale` lacked its standby's refund. TypeScript's `fate` said `arrived` while the payee's teller was down, and its balance reused a teller's answer for 60 s behind a full mailbox.

**Cause.** `Await` gave an advice that one disk held. `Sale` checked the head only before it said "not paid". `fate` remembered open accounts, and not arrived payments.

**Fix.** A node answers `Await` once a majority has the output, which mends both libraries and costs the client no round trip. `Sale` always checks the head. `fate` asks about each payment. A balance that may lack advices asks anew.

**Tests.** `TestAFetchFindsWhatAnAwaitHasGiven` in the simulator, `TestAReplacedDeskDoesNotOmitItsStandbysRefund`, and `ts/test/arrival.test.ts`.

**Cost.** Up to one survey of a shard's lanes, and a sync, for each answer of a teller. That is on the main path, and was not measured. One read for each `sale`.

**What is left.** A teller says "claimed" of any payment to an open account. So `arrived` can still come early, if the question overtakes the transfer between two tellers.
