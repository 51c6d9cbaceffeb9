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

**A gap.** `desk recover` was not marked. Its claim fenced the old key, its transition was declined, and no key could consume. Marking it was not enough: it lists every
balance, up to 1 MiB. So may `desk protect`, and a step of a conversion has 16 KiB.

| Option | Why not, or why |
| --- | --- |
| Claim only once there is room | A thief keeps the key meanwhile, and can pay first when room comes. |
| No limit on a control write's size | 32 tokens could spend a node's ration, and a conversion would still end at 256 KiB. |
| Charge the rest to the allowance for consuming | Chosen, for marked writes of a desk's chain or a roster. They are what consuming waits for, and a token's bound stays 4 MiB. |

**Joining.** A new desk's first transition was marked, but the claim before it was declined. To let every claim draw on the ration would let 32,000 new wallets spend it.
So a claim has the mark too, and only a joining writer sets it. `TestADeskJoinsOnLowDisks` failed without that.

Revocations and the closing of a chain ask for no room.

**Tests.** Both scripts passed afterwards. The simulator catches a ration with no end, and a payment that passes for a control write.

**What remains.** It takes 128 hostile tokens to spend a node's whole ration. Then, and under an eighth of the reserve, a desk starts as it did before, and keeps trying to record where it runs.
A recovery then waits only if the desk shares its ids with messages, since that record begins a side chain. A conversion of over 4 MiB waits for room.
