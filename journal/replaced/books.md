# Tests that the close has replaced or changed

| Was | Why | Now guarded by |
| --- | --- | --- |
| The script `total-balances-while-money-is-forged.sh` | It asked only that a total of disclosures show the forged money or what was on its way. | `TestACloseNamesTheForgerWhoseMoneyIsOnItsWay` in `e2e`, which also needs the forger's name and the exact total, online and offline. |
| The demo's sum of disclosed balances | The demo ends with a close. | That close, which expects the same total. `e2e/total_test.go` still tests disclosures. |
| `TestATakeoverOfALargeChainEndsWithItsLastEdits` listed every record of the register | A member's first transition now also writes where its flows begin. | The same test, with that record in its list. |
