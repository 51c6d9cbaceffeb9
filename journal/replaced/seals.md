# Tests that lines replace

[Lines](../lines.md) changed how slips are sealed.

| test | what it pinned | what guards its promise now |
| --- | --- | --- |
| `TestBundlesHaveOneRecipientEach` | A bundle's notes shared an exchange, so it had one recipient. | `TestBundlesKeepARecipientsSlipsTogetherAndPoolTheFew`, and `TestARecipientCannotTestAGuessAtAnothersSlip` |
| `TestRivalDraftsShareNoKey` | Two drafts had different exchanges. | It now compares the notes' keys, of twins and of redrafts, and for an answer too. |
| `TestAnEnclosureBelongsToOnePaymentOfItsPayer` | Two memos had different exchanges. | It now compares their salts, from which their keys follow. |
| The vector "another salt" | It failed as `forged`. | It fails as `unreadable`. `TestARecipientCannotMakeASecondValidNote` still seals one again under another salt. |
