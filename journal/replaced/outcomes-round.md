# Tests that the rule "only a committed record refuses" replaced

| test | what changed | what guards its promise now |
| --- | --- | --- |
| `TestInAnOutageOnlyAnIDThatNobodyElseHasIsRefused` | It demanded the private refusal of an order, which is deleted. | `TestInAnOutageNoWalletRefusesAnIDByItself` demands one outcome for each id in every folder. The commands' refusal of a drawn id keeps its tests in `e2e`. |
| `TestTheWalletPageOpensAnOffersLink` | It expects the page's new words for an offer that is gone. | The same test |
| The economy's oracle | A payment or a take with no guard counts against a guard. A cancel's verdict matches any terms. A new desk's offers end, and a wallet's offer is refused after a minute. | The same oracle, which now also demands that nothing follows a refusal or a saved cancel |
| `TestWordsBreakNoRule` | Its default seeds reached "a held advice follows a new key" only by chance. The economy now recovers such wallets on purpose. | The same test, with the same demands |
| Three deliberate breaks | They patch the new text of their rules. | The same breaks |
