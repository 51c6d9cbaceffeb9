# A test replaced when mending learnt to step over a hole

| Test | Why it rejected a right fix | What it checks now |
| --- | --- | --- |
| `TestWhatIsOwedIsNeitherDeniedNorDropped` | It had the store drop nothing after the archive was lost. The node now archives its store's part again, though older history is still owed, and may then drop it. | The same, while the archive takes no pack and the disk presses for drops. Then the archive works, and after each window every transition that the store had must be readable. |

A model that did not write it found it as strict overall. With tidy's guard removed it still fails, but only in its new second half.
