# `desk carry-over` overloaded its own writer, and no repeat finished it

**Found by** a model that tested the operator's tools, with 20,000 wallets and a token of the default rate. A third of the balances were refused as busy, and every repeat gave the same refusals.

**Cause.** The command submitted 8,192 at once under one timeout. The writer stored "busy" as the last word on an id, and these ids cannot be changed.

**Fix.** Busy is no refusal of a given id any more, and an earlier release's stored one does not hold. That alone took four runs of the command. So it also repeats what ended in doubt, for as long as any balance is saved.

**Test.** `TestACarryOverGoesOnWhileAnyBalanceIsSaved` in internal/cli.

**Cost.** None.
