# A teller's host that had been replaced was slow to take over

**Found by** a model that compared the promises with the code, and by one that checked a record of clients' requests. After earlier faults, takeovers took up to 4.7 s against a promise of 2.

**Cause.** Every fence doubled a host's patience, up to 32 s. That is meant for operators that take no writes, where hosts would fence each other for ever. It also hit a host that had been frozen or cut off.

**Fix.** A host that has had no look answered for 3 s does not back off at its next fence. It now looks during its claim too, so that a slow takeover does not pass for a freeze.

**Test.** `TestAHostThatWasFrozenReplacesItsSuccessorWithinTwoSeconds`. Without the fix, its takeovers took 2.7 s, then 4.6, and so on.

**What is left.** A host that is fenced while it runs, or after a pause of under about 3 s, still backs off. It cannot tell that from slow operators, where quick takeovers would only add stalls.
For that reason the back-off does not end as soon as the head moves, which was the other option.

**Cost.** One more needless takeover after an outage, if the operators then take no writes.
