# Tests that the rule "only a committed record refuses" replaced

| test | what changed | what guards its promise now |
| --- | --- | --- |
| `TestInAnOutageOnlyAnIDThatNobodyElseHasIsRefused` | It demanded the private refusal of an order, which is deleted. | `TestInAnOutageNoWalletRefusesAnIDByItself` demands one outcome for each id in every folder. The commands' refusal of a drawn id keeps its tests in `e2e`. |
