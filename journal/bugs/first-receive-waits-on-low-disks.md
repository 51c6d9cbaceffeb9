# A key's first `receive` waited 5 s on low disks

**Found by.** A model that fixed the low disks' bugs.

**How it showed.** With every disk under its reserve, `receive --credit-from` of a key with no chain took 5.1 s, and then worked. Later ones took 0.1 s.

**Cause.** It first stores the list on a side chain, which frees no room, so every operator declines it. The call was repeated until its timeout, though the command goes on without it.

**Fix.** That call ends once every operator has said that its disk is full.

**Test.** `TestAnEarlyPolicyDoesNotWaitForRoom`.

**Cost.** `SetEarlyPolicy` no longer waits for room. While an operator is down it still takes the timeout, since that one might have room.

**Looked at too.** `hand-over` and `apply` were said to be left half done by full disks. The disks were filled before them and between their transitions, to under the reserve, and for `apply` also to under half of it.
Each that was cut short exited with 4 and said to repeat it, the repeat finished it once there was room, and the heir had all the money. Nothing was changed.
