# Replaced checks: containers and machines

| Check | It pinned | What guards its promise now |
| --- | --- | --- |
| `TestOnlyLocalProgramsWithTheSecretAreServed`: a secret of mode 640 is refused | That a secret's group has no access, which a pod's volume grants at every mount | The same test with mode 604, and `TestASecretMayBeSharedWithItsGroupAndNoFurther`. A secret is made with mode 600, and one that every user can read or write is refused. |
| `readiness-gate-keeps-an-outage-going.sh` | That writes resume behind balancers that check `/readyz`, which [would make that answer wrong](../balancers.md), or else a warning in the manual | `TestNodesBehindBalancersResumeAfterASharedOutage`: after the same outage `/readyz` names the cure, and behind `/routez` all five become ready and save a note. |
