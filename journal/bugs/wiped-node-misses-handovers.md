# A node or a client with an old network file was locked out by rotated keys

**Who found it.** Two models that tested the operators' tools, one for clients and one for nodes.

**How it showed.** Several operators rotated their keys, and kept their addresses. A client with the founding file could not use them, nor could `network update`, once the others were
down. A node that lost its disk, and with it the handovers that it had learnt, never caught up.

**The cause.** Handovers verify whoever tells them, but they were only taken over a connection whose key was known already. A client hung up on an unknown key. A node took
from a dialer only that dialer's own handover, which cannot be verified without the earlier ones.

**The fix.** Whoever meets an unknown key first hears its handovers, and then judges the key.

- A client dials the stranger again, shows no token, and adopts the handovers in the refusal (`greet/dial.go`). It goes on only if they make that key the seat's.
- A node whose dialer claims a later handover than the next reads one more frame, in which every link tells all its handovers (`AdoptFirstFrame` in `node/peer`).

Both use only what the earlier release already sends.

**The tests.** `TestANodeThatLostItsHandoversLearnsThemFromRotatedPeers` and `TestAClientWithTheFoundingFileReachesAMajorityThatHasRotated`, in `node`.

**The cost.** A client with an old file makes two more handshakes, once. A stranger can have a node read 1 MiB on a connection, and not 4 KiB, before it is dropped. A client still
needs one node at an address that its file names.
