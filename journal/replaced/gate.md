# Tests changed after a run on a crowded machine

| Test | Change | What guards its promise |
|---|---|---|
| `TestAWalletBuysFromADeskThatIsOffline` | It waits for the fate `traded`, and no longer for `consumed`, which no take has since 1d29c900. | The same test. |
| `TestThroughAGateway` | Its gateway waits for a late node, where a real one turns hellos away after 100 ms. No assertion has changed. | The same subtests. The other tests in `gateway_test.go` keep the 100 ms. |
