# `fate` failed for a payment whose history was deleted

**Found by.** A model that tested the desks.

**How it showed.** After `--max-history-mib` had deleted the event of a payment of the API, `fate` exited with 1, and said that only the folder which paid it knew more. It was that folder.

**Cause.** Only the event named the recipient. The chain and the id's entry hold a digest of the payment.

**Fix.** Before events are deleted, the recipient, amount and place of each keyed payment are stored apart. `fate` traces those, and finds a return in the chain. (`client/trimmed.go`)

**Test.** `TestFateTracesAPaymentWhoseEventIsDeleted` in e2e.

**What is left.** Nothing knows the recipient of a payment whose event an earlier release deleted. `fate` says that it is saved, and that it cannot tell more.

**Cost.** Deleting events reads them first, and leaves about 100 bytes more for each id. `fate` of such a payment reads the chain from there on.

[Crumbs](../folders.md) later replaced this, except for the payments of earlier releases.
