# One tab sent a note that its user had told another to leave

**Found by** a model that tested the two pages in Chromium.

**How it showed.** A direct note was in doubt. The user answered "No, leave it" in a second tab, and the first tab sent it once the line was back.

**Cause.** `isOnHold` looked at the answer only once the note was old for that tab.

**Fix.** A "no" holds in every tab. That alone is not enough, since the first tab is nearly always in the middle of a round of tries.
So the client has the option `withhold`, which it asks just before each try leaves, and the page answers it from the shared answers.

**Tests.** `TestNoTabSendsANoteThatItsUserHasLeft` failed before the fix. `ts/test/outcomes.test.ts` withholds a note between two tries.

**Cost.** None. A try that has left already cannot be called back, so the note stays in doubt.
