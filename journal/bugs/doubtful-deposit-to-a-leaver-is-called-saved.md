# A deposit that missed a leaver was called saved

**Found by** a model testing the latest fixes. The deposit had reached two operators when its desk left. Its repeat said `saved`, though nobody could credit it.

**Cause.** A fix for deposits to abandoned desks took any note in a closed mailbox for saved.

**Fix.** That fix is undone, since a false `saved` is worse than a lasting doubt.

**Test.** It has none of its own. The known bug `saved-deposit-to-an-abandoned-desk-is-in-doubt-for-ever.sh` is open again, and stops showing if that rule returns.
