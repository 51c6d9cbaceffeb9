# A node that had lost its disk showed a revoked token the live page

**Found by** a model that read the fix for [revoked tokens after a lost disk](revoked-token-works-after-a-lost-disk.md). With the other operators paused for 0.4 s,
a wiped node gave a revoked token the page's figures, in three starts of three. No root was shown, and a ticket names its token, so it is revoked with it.

**Cause.** The page's routes checked the lists, but did not wait until the node had fetched them.

**Fix.** They wait as a client's connection does, and answer 503 for as long as the node is fetching.

**Test.** `TestTheLivePageAdmitsNobodyWhileTheRevocationsAreFetched` in internal/node/status.

**Left.** A node that has reached no majority since its start cannot know every revocation. It answers `status` and the page by the lists that it has or can get, since they are
needed most in an outage. They show operators' health and rounded depths, and no address or root.

**Cost.** The page has no figures for a round trip or a few after a start.
