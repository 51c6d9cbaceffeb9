package e2e

import "testing"

// Go's sign of use is empty, and TypeScript's has a value. No wallet here writes its own chain before the recall.
func TestEachClientsSignOfUseStopsARecallAndSuitsTheOther(t *testing.T) {
	n, b := walletPage(t)
	desk := n.desk(0)
	n.fund(desk, 20)
	inGo := func(key string) { n.holds(key, 0) }
	inScript := func(key string) {
		equal(t, "an empty collection", script[outcome](n, b, "fresh", key, desk, "collect", "", 0).Outcome, "saved")
	}
	for id, uses := range map[string][]func(key string){
		"go": {inGo}, "script": {inScript}, "go-first": {inGo, inScript}, "script-first": {inScript, inGo},
	} {
		key := n.newWallet(id + ".key")
		for _, use := range uses {
			use(key)
		}
		n.startTransfer("pay", desk, key, 5, "--id", id).wait().exits(0)
		n.awaitFate(desk, id, "arrived")
		n.client("recall", "--key", desk, "--id", id).exits(3, "is final", "a wallet that has been used")
		n.awaitBalance(key, 5)
		equal(t, "the browser's payment", script[outcome](n, b, "fresh", key, desk, "pay", "back", 2).Outcome, "saved")
		n.transfer("pay", key, desk, 3)
		n.holds(key, 0)
	}
}
