# Tests that the work on left-out disks replaced

| was | what guards its promise now |
| --- | --- |
| `TestKnownALeftOutDiskOutranksPeersWithTheirAbandonedLives`, whose bug is fixed | `TestALeftOutDiskOutranksNoPeerWithItsAbandonedLife`, with the same steps |
| The edits of the breaks that name `catchup/leftout.go`, and of "votes come without the mark" | The same breaks, on the lines that have moved |
| Three breaks of the rules for suspect and unjudged copies, which the new ones hid | The same breaks, with the new rules taken out too |
