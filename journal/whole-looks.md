# What a wallet may decide by part of its mailbox

**Problem.** Anyone can fill a mailbox, so a wallet's look stops after 128 KiB or 1 MiB. [Three decisions rested on such a look](bugs/part-of-a-mailbox-decides.md).

| Option | Why not, or why |
| --- | --- |
| Always read all | Junk would then hold up every payment. |
| Ask the teller | Its statement has the balances, which is enough to choose a source. It has only a count of changes, so it cannot tell `seen` whether one was a payment. |
| Have nodes give only the tellers' notes | The best, since junk would cost the wallet nothing. It needs a new call, and the node still reads the junk. |
| Act on a partial look where that is harmless, and read on before anything final | Chosen. |

None of the rejected ones was built. A try of a request is harmless, since the teller answers an old one with its first verdict. So only a refusal has the wallet read on.

**A wrong guess.** The first version stayed in doubt whenever a silent teller might have the money. That would have hit repeats too, whose balance is low just because they were paid. They now read the id's record.
