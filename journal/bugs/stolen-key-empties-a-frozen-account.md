# A stolen key emptied a frozen account

**Found by** a model reading the rules, and then shown with the real programs.

**How it showed.** Staff froze a wallet. Its key joined a treasury of its own, with a network file that listed no tellers, and ran `receive`.
As another treasury's desk it turned the wallet's credits down and gave the account up. So the money went back to its payers, or to the teller's suspense.

**Cause.** Only orders were held to the controls.

**Options.** Refusing every such note for an open account would strand the money of a key that has honestly become a desk. Refusing it only once the account has paid would leave the credits.
An account with no controls needs no guard, since its key can spend it all.

**Fix.** While an account is frozen or has limits, nothing from its key's chain moves its money, and no bounce off it does. If the key has honestly become a desk, lift the controls and pay it a cent.

**Tests.** `TestAKeysChainMovesNothingOutOfAControlledAccount`, and the economy's simulator.
