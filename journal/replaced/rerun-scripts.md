# Testers' scripts that later fixes left with no verdict

Each ran with one change, and then passed. A model that did not write the first judged it as strict, and saw it catch its bug in 04f6aac.

| Script | Why it gave none | The change |
| --- | --- | --- |
| `shared-runtime-folder-lets-an-old-disk-vote.sh` | It waited for `node ready` of one node while the other was stopped, and that now needs both. | It waits until the node votes. |
| `partial-return-counts-as-the-whole.sh`, `removed-banks-key-refunds-a-settled-cash-out.sh` | Their bank's altered program addresses a teller, which a client now refuses to pay. | That program lacks the refusal too. The tellers and desks are unchanged. |

## A test that failed by chance

`TestAStandbyAsksEveryOperatorAboutNotesThatOneCannotJudge` failed once at a load average of 240. By the code, an operator was slow to connect, and the client rightly asked another. It now runs on a simulated clock, with the same demand.
