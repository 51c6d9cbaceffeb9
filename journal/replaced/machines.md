# Replaced checks: containers and machines

| Check | It pinned | What guards its promise now |
| --- | --- | --- |
| `TestOnlyLocalProgramsWithTheSecretAreServed`: a secret of mode 640 is refused | That a secret's group has no access, which a pod's volume grants at every mount | The same test with mode 604, and `TestASecretMayBeSharedWithItsGroupAndNoFurther`. A secret is made with mode 600, and one that every user can read or write is refused. |
