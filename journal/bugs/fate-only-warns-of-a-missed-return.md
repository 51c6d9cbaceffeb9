# `fate` said `consumed` of a note that had come back, and only warned

**Found by.** The model that made [an earlier fix](fate-elsewhere-misses-a-credited-return.md), as what that left.

**How it showed.** On real processes, in two ways. A desk paid under `f7033b7`, the payment came back, and `fate` in another folder said `consumed`. So it did of a declined deposit,
once another folder had collected the notice. Go's `Outbox.Fate` said so even in the folder that collected it, and TypeScript did on any other device.

**Cause.** The chain records a return by its output's place. It lists only the payments that have ids, so their places are certain only if there are no other outputs, and otherwise `Find` did not look.
Of a declined direct note the chain recorded nothing.

**Fix.** `Find` works out which places the payment can have. If none has come back, it is `consumed`. If there is one place and that has, it is `returned`. Otherwise it is `unknown`, with the outcome `saved`.
A payment of the first release has no place, and is `unknown` if any such payment has come back. Both clients record a declined direct note in the register, under the note's id and whoever declined it, and both read that.

**Rejected.** To say `unknown` of every direct note whose key has consumed anything in another folder. A program that waits for `consumed` would then wait for ever, on any second device.

**What is left.** If an earlier release collected a direct note's notice, only that folder knows: the operators have deleted the notice, and the chain has just a hash of its id. Elsewhere `fate` says `consumed`.
That is true by its meaning, since the recipient did take the note, and no money came back, since none had left. The manual says so, and the command adds a remark.

**Tests.** `TestFateDoesNotCallAReturnedPaymentConsumed` and `TestBothClientsFindADeclineThatTheOtherCollected`. Two tests in e2e had pinned the warning and the page's "Taken", and now want `returned` and "Came back".

**Cost.** A lasting record of 60 bytes for each notice that is collected, which a stranger can cause too. Earlier releases keep it and ignore it. The fate of a consumed direct note reads the key's chain.
A payment that shares its transition with returns or with payments that have no id can be `unknown` in another folder, if it or a neighbour came back.
