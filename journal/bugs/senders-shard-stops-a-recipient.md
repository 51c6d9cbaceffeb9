# One deposit stops a desk's mailbox while its sender's shard is down

**Found by** a model that tested [the fix for replaced keys](replaced-key-still-reads.md), which had caused it. Three nodes of ten were down. A desk in a healthy shard consumed nothing after a deposit from a bank in the other.

**Cause.** The Go writer asks the sender's shard whether its key was replaced, and gave up the whole page if that got no answer.

**Fix.** Only that sender's deposits wait, as in TypeScript.

**Test.** `TestADepositWhoseSendersShardIsDownHoldsUpNoOtherNote`.

**Cost.** While that lasts, each pass over the mailbox waits for one timeout, and the deposit is not credited.
