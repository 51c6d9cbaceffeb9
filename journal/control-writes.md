# Room for control writes

**Problem.** A low disk took only transitions that consume notes. A desk that started then could not record where it runs, so another machine could stop it.
Nor could it say that its notes are to be kept, so its standby lacked what `receive` consumed in between. Two scripts showed both on a small file system.

| Option | Why not, or why |
| --- | --- |
| Refuse to start such a desk | Consuming is what frees the disks. |
| Take every small transition that moves no note, within the allowance for consuming | Each `send --id` writes one for its id. Wallets that try again would spend the reserve, and a desk's own refusals its share. |
| Tell them apart by their chain | Operators cannot see what a side chain is for. |
| The client marks them, and each token has a ration | Chosen. Only a desk's announcement and a writer's transition with no note, payment or refusal are marked. A token that marks more spends only its own. |

The sizes are estimates, and were not tuned. A start writes two or three transitions of under 1 KiB each, so 256 KiB is about 100 starts. The 32 MiB for all tokens is small beside
a reserve of 2 GiB. The last eighth of the reserve takes none, since recipients must still be able to consume.

**Tests.** Both scripts passed afterwards. The simulator catches a ration with no end, and a payment that passes for a control write.

**What remains.** It takes 128 hostile tokens to spend a node's whole ration. Then, and under an eighth of the reserve, a desk starts as it did before, and keeps trying to record both.
