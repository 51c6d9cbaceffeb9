# A renewed token kept its old rate

**Found by** a model testing limits and access. A token renewed from 5 to 500 a second was served 24 requests in 4 s.

**Cause.** An issuer's tokens for one wallet have one id, and the share of that id kept the rate of the first.

**Fix.** A share belongs to an id and a rate. A wallet that holds both tokens has each one's rate until the older expires.

**Test.** `TestARenewedTokenHasTheRateThatItStates`.
