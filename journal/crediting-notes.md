# Whose notes an unattended desk credits

**Problem.** Anyone with a token can write any amount in a direct note, and `desk run` consumes with nobody watching.

| default | verdict |
| --- | --- |
| Credit everything | A stranger mints the treasury's balance, and can use up its 16,384 assets. |
| Credit outputs, and no direct notes | The first idea, and no safer: a wallet sends itself a direct note, consumes it, and pays it on with a valid stamp. |
| Leave doubtful notes in the mailbox | They fill its quota, and every drain reads them again. |
| Credit outputs of the same account, and listed senders; consume and report the rest | Chosen. |

The price is that an honest outside payer is debited while the desk credits nothing. That mistake can be mended, since the event
keeps the sender and the amount, and a listed key can send the same again. Value that was minted and paid out cannot be called back.

**The Go library** credited everything when `Accept` was nil, on a desk's chain too. Taking the daemon's rule as its default would have
had existing programs spend their deposits uncredited, with no error. Stopping only at an outsider's note would pass in tests, and let
a stranger stop the desk later. So a bound chain with no `Accept` stops at its first `Receive` or `Follow`, before it reads a note.
