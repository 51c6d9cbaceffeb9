# A live link outlived the key that had issued its token

**Found by** a model that tested the pages. After an operator replaced its key, which ends its tokens, 20 of 25 links made with one of them went on showing a treasury.
And 3 of 25 links of other operators' valid tokens said that they were damaged.

**Cause.** A link's ticket named its token's operator, but not which of that operator's keys. And it was signed by whichever operator answered first, and ended with that one's key.

**Fix.** A ticket's signature covers the present tenure of the token's operator, so a handover there voids it. The encoding is the same, and so is the signature if the tenure is the first or that operator signs.
`live` prefers the ticket of the token's own operator, which ends only when the token does. If that operator is down, it takes another's.
Such a link must still end with its signer's key, since whoever has a replaced key could make any ticket. The page then says so.

**Tests.** `TestALinkEndsWithTheKeyThatIssuedItsToken` and `TestALinkOutlivesTheKeysOfOtherOperators` in internal/node/web.

**Cost.** `live` waits 2 s for a token's operator that hangs. An earlier release's link ends at the upgrade if another operator signed it and the token's operator has ever changed its key, since nothing shows which key issued that token.
