# `node add` failed where a machine's name maps to loopback

**Found by** a model that tested machines and containers.

**Cause.** Debian maps a machine's own name to 127.0.1.1. A node that gossips on every interface told its siblings that address, and the error blamed something else.

**Fix.** It tells them the machine's only other address. If there are several it guesses none, and logs what to set.

**Tests.** `internal/node/cluster/own_address_test.go`.

**Cost.** None.
