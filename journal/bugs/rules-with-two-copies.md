# Five rules of the clients had two copies that differed

**Found by** a model that read the code.

| Rule | What differed | Now | Test |
| --- | --- | --- | --- |
| Whom a key file credits | TypeScript listed a removed sender again, and its `none` cleared the list. | It reads and writes the chain's record of removals. | `internal/cli/session/testdata/key_files.json`, for both |
| A reference that is paid | Only the desk's API rejected a new request. | `NewRequest` does. | `TestAReplacedDeskDoesNotOmitItsStandbysRefund` |
| A full mailbox's balance | TypeScript reused an answer for 60 s. | [It asks anew.](caches-answer-for-their-sources.md) | None of its own |
| A source behind a large mailbox | Go went by the first MiB. | [Both ask the tellers.](part-of-a-mailbox-decides.md) | `client/whole_looks_test.go` |
| A lost payment | Go's `Find` said `saved`. | [It is in doubt.](repeat-calls-a-lost-note-saved.md) | `client/lost_notes_test.go` |

**Cost.** `NewRequest` needs a majority. In TypeScript, a key file's `none` no longer clears a list: `creditFrom: []` does.
