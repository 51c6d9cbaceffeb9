# `fate` calls another key's drawn id "in doubt"

**Found by** a model testing the clients. `pay` rejects the same id at once.

**Cause.** A wallet's drawn id ends in one tag over the key and the payment's terms. `pay` has the terms, and `fate` has only the id. It finds no verdict, which is also so for an own order that waits at its teller.

**Not fixed** (`TestKnownAnotherKeysDrawnIDIsInDoubt`). Without the terms the two ids are alike to `fate`, and calling a waiting order unknown would invite a second payment.

| option | verdict |
| --- | --- |
| Ask the teller | It cannot know of an order that is still on its way. |
| Give part of the tag to the key alone | Ids that were drawn before would fail that check, and so look like another key's. |
| A new prefix for such ids | Earlier programs would take one for a named id, give it another `Ref`, and pay it again. |
