# Strangers showed a replaced key's note as the desk's

**Found by** a model trying the suspected faults. A wallet that credits anyone, and another treasury's desk, both showed the thief's words.

**Cause.** Neither asked whether that sender's key was replaced.

**Fix.** A wallet asks about every direct note that has a memo, and a desk about every message.

**Test.** `TestStrangersDoNotShowAReplacedKeysNoteAsTheDesks`.

**Cost.** One question for each such sender on a page of notes. A desk still asks nothing about an amount from a key that it does not know, which it credits only if it believes anyone. Nor does a wallet that believes anyone ask about a bare amount: that was tried, and cost each collection a call.
