# Two gaps in the fixes of claims and unlisted balances

**Found by** a model testing those fixes.

- **`outbox retry` claimed nothing,** so wages could be recalled from a wallet that had sent a note. Only `Send` left the sign of use, and now both do. `TestRetryingANoteClaimsAWalletsMoney` in client shows it.
- **The page said that it could not show or spend the money, beside a good balance.** Those words were for an empty wallet, the only kind that used to be marked. A funded one now has its own. No test in the repository shows it.
