# Connections with no token locked clients out

**Found by** a model testing limits and access. A program that said no hello held all of a node's places, and customers were refused.

**Cause.** A place was taken at the first packet of the TLS handshake, and kept for 10 s.

**Fix.** A connection stays in the lobby, where the oldest gives way, until it has shown a signed token, and for a bound token its key. Only then does it take a place. One that is expelled goes back to the lobby for its last second.
A full node still refuses at the handshake, before any request can have been sent.

**Rejected.** Letting a newcomer take a silent connection's place: on a node with one place left, honest newcomers would throw each other out after sending their requests.

**A crash that the fix caused.** A model testing it greeted as a client over TLS with a key that had once held a seat. Such a connection has no lobby, so the node panicked. It is now denied.

**Tests.** `TestConnectionsWithNoRightToAPlaceTakeNone`, `TestASeatsKeyCannotGreetAsAClient`. `TestFullServerRefusesClientsButNotNodes` now has its first client exchange a frame, since a dial alone takes no place.
