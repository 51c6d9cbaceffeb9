# A proxy, or a stranger's silent connections, shut wallets out

**Found by** testers, in three ways. A proxy that waits for a TLS record's header, as nginx does with `ssl_preread`, passed desks and no wallet. An older node told a new wallet nothing of its version. And beside 4,196 silent connections, a node handed late asks to its TLS server. A fourth came later: on a path that drops only full datagrams, a wallet stayed on UDP for good.

**Cause.** The ask was one byte, and whatever expects TLS waits for five. The wallet turned to TLS only after a wrong answer or a hang-up. After a silence it asked again.

**Fix.** The ask over TCP has nine bytes, so all three answer or hang up at once. And a visit that meets silence [takes the next way](../always-ask.md#silence), also after its ask was answered, and over UDP. After a stalled visit, asks are of the largest size.

**Test.** `TestAWalletThatMeetsSilenceTriesTheNextWay` has five networks. Before, none of them let a note through. `TestOnlyAnAskAfterAVisitOfTheSameClientIsFull` has the size.

**Left.** While silent connections fill the kernel's queue, a visit over TCP whose ask comes late costs the node a TLS handshake.
