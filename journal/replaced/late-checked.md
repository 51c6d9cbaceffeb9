# A second reading of the last changed tests

Each is as strict as the one before it. The verdicts come from reading, unless a run is named.

| test | verdict |
| --- | --- |
| `unjudged` ([archive.md](archive.md)) | As strict. It only searches longer for its fixture, which must still be a note whose lookup fails. |
| The e2e watchdog (68e8f8bb) | As strict for a process that hangs: each wait has the old limit. A process's whole life has none, and no test relied on that. |
| `TestTheWalletPageSettlesItsOwnDoubts` (68e8f8bb) | As strict, with the same assertions. The payment's age is true for 30 s and then stands, so a page that withdraws it sooner still fails. |
| The fake clock (aa32e3d2) | Stricter. It ignores only timers that it did not set, and a task that never ends now fails. |
| `forgeSlips` (4ec5580d) | As strict. `hasComeBack` takes returns for equal parts only if they have one time, and both clients' writers give a transition's returns one time. |
| `promisecheck/upgrade` | Stricter. CI still upgrades from both releases with clean stops. The new default is a third run, in which three operators must save 10 notes while two stay behind. |
| `TestFlippedBitIsRepaired` (4dbafe30) | As strict. It flips the same bytes and expects the same repair. It now waits for the later round that it used to assume. |
| The break "a replica that was down is suspect" (29b554b7) | As strict for the erasure, with the same scenario and symptom. It and the new break of a gathering were run, and are caught. It now takes two edits, so it does not show that a needless suspicion alone is caught. |
