# On low disks, a key's first start could consume nothing

**Found by** a model that tested the disks. `desk run --credit-from` exited with 2 and said that the desk's key had been replaced. The fixer then found that a new wallet's `receive --credit-from` ended in doubt.

**Cause.** Both first record whom to credit, in a transition that consumes nothing, and low disks refuse that. The desk then looked for the list in its chain alone.

**Fix.** The desk goes by the list that it was given. `receive` says that the list is not stored yet, and goes on. In both, the first transition that consumes a note records it.

**Tests.** `TestADesksFirstStartOnLowDisksConsumes` in internal/cli/deskd, and `TestANewKeyReceivesOnLowDisks` in internal/cli.

**Cost.** That `receive` first spends its timeout on the refusals.

**Left.** A desk that starts on low disks cannot announce where it runs. It logs that and keeps trying, but meanwhile a second desk with `--yield` fences it
(`knownbugs/cases/disks/low-disks-hide-a-desk.sh`). Nodes cannot tell an announcement from any other transition that frees nothing, so to admit it would let strangers use up the reserve.
To keep such a desk from starting would stop the consuming that frees room. Neither was built.
