# A slow reader lost the answer to its POST

**Found by** a model that tested the connectors. At 4 Mbit/s, a page of 3.7 MB broke off after 2 MB.

**Cause.** A visit that had said all was ended like one that is expelled: 1 s after its last answer was made, however much was unsent.

**Fix.** It keeps its place until the answers have left, at the least rate of any transfer. That rate also replaces the 10 s that a client had when it was behind with its replies.

**Test.** `TestAPostsAnswersWaitForASlowReader` in internal/node.
