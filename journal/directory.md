# Who signs the desks' names

**Problem.** The wallet page showed desks as bare addresses, and knew the decimals of ISO 4217 currencies only.

Only the chosen design was built. The others were turned down on paper.

| option | verdict |
| --- | --- |
| Each desk signs its own name | One stolen key could take another desk's name, and nobody would own the decimals. |
| A directory key, named in the network file | One more key to guard, and one more value that every wallet must be given. |
| A majority of the present desks | A browser would have to verify the account's amendments. It gains no safety, since a node can leave the later ones out. |
| A majority of the founding desks | Chosen. They are what the account's id is a hash of, and wallets already trust that id. |

The cost is that more than half of the founders' keys must stay available for as long as the directory is to change.
