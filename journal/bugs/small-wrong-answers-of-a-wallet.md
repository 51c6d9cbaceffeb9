# Small wrong answers of wallets and shops

**Found by** a model that tested the clients.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A swept wallet's period closed below zero. | A sweep advises no unopened account, so its row had the time at which the wallet learned of it. | It is dated no later than the account's first advice. | `TestSweptMoneyCountsBeforeThePaymentThatSpendsIt` |
| `fate` knew no refund's id. | Refunds are paid under a prefix. | It looks there if the id has nothing else. | `TestTheDataOfTheReleaseWithTellersOpensWhole` |
| Once a fast clock was set right, the page withdrew each request's payment. | It compared their times with that of its loading, by the old setting. | It works that out by the present one. | ts/test/questions.test.ts |
| The page offered to pay an expired request. | Its question ignored the expiry. | It asks nothing then. | the same |
| One stored payment of the first release hid all others of its amount. | They were matched by amount, any number of times. | Each matches once. | the same |

**Cost.** `fate` of an unknown id searches twice.

The same tester found [a payment missing from the page's saved history](saved-history-omits-an-old-payment.md).
