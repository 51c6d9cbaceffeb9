# A Go desk lost its memos with its machine

**Found by** a model that read the project's own records. A desk with the default options consumed an order and lost its folder. Its next machine had the money, and a gap.

**Cause.** Only `WriterOptions.KeepUnhandled` had the operators keep consumed notes, and that stops a program which sets no bookmark.

**Fix.** Every desk's writer keeps from its first consumed note on. At the limit it waits only for a program that is on its way to the oldest notes. See [the design](../unhandled-notes.md#keeping-by-default).

**Tests.** `TestAGoDeskKeepsItsMemosByDefault`, and the others in `client/keep_recent_test.go`.
