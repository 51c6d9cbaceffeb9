# An audit passed after a recovery had lost what it audited

**Found by** a model testing the operator's tools.

**How it showed.** The root survived, a desk's payout under it did not, and `audit` passed.

**Cause.** It read nothing of a chain whose leaf had not moved.

**Fix.** It asks each chain for the root's transition.

**Tests.** `TestAnAuditFailsOnceAChainHasLostWhatItAudited`.

**Cost.** One read for each member at each audit.
