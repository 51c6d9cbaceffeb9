# Idle connections to the admin port crashed a node

**Found by** a model testing limits and access. 1,100 idle connections used up 1,024 files, and the store could not open its next.

**Cause.** The port had no limit. Nor had those of gateways, desks and tellers, or the desk's and the issuer's APIs.

**Fix.** All of them keep at most a sixteenth of the process's files, up to 1,024, for connections that have not shown the secret. The quietest gives way, once it has had 100 ms. Without that stay, a flood could close a liveness probe before its answer, and have the node restarted.

That broke plain use of a desk, as a model testing the fix showed: Node.js opens 2,000 connections before it writes to any, and 976 were closed. So the APIs, which only their own machine reaches, keep half of the files, and each connection for 10 s.

**Tests.** `TestIdleStrangersGiveWayAndHoldersOfTheSecretDoNot`, `TestConnectionsThatAllOpenBeforeAnyWritesAreAnswered`.

**Cost.** A node with few files has up to a sixteenth fewer for clients.
