# `token revoke` exited with 0 when no majority had saved it

**Found by** a model checking a record of requests. The token later saved a note at the other three operators.

**Cause.** Only the command's text and JSON told of that.

**Fix.** It tries for about 12 s, and then exits with 4. So does `gateway revoke`.

**Test.** `TestARevocationThatNoMajorityHasSavedIsInDoubt`.

**Cost.** In an outage the command takes 12 s, and not 3. The nodes that are up bar the token at once, as before.
