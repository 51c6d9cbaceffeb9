# Tests replaced after the check of trades

| Test | What changed | What guards its promise |
| --- | --- | --- |
| `TestTradesByTheCommands` | `receive` says "Did not trade 100 USD with" for a take that is refused at its price, where it said "Did not pay 100 USD". | The same test, with the new words. `e2e/orders_test.go` still wants the old ones for a payment. |
