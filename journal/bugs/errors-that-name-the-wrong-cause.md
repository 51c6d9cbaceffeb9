# Two errors named the wrong cause

**Found by** models that tested the tellers and the closes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `receive` with a teller's key said that its event log was trimmed. | It became the teller's writer, which stores no events. | It refuses a key that the network file lists as a teller's. |
| The next day's `close` called sound books wrong. | It finished the close that still waited, against the new day's `--expect`. | The error says so, and the guide names `--new-root`. |

**Tests.** `e2e/misleading_errors_test.go`.

**Cost.** None.
