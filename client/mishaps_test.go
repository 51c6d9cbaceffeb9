package client_test

import (
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

func TestAWalletAssumesARecoveryUnlessAnOperatorSaysOtherwise(t *testing.T) {
	w, advised := newWorld(t), slip.At(time.Now())
	doubts := func(c *client.Client) bool {
		return money.MayBeLost(advised, c.AssumedRecovery(t.Context(), client.GenerateKey().Address(), client.GenerateKey().Address()))
	}
	if doubts(w.client) {
		t.Error("an advice is doubted, though the operators know of no recovery")
	}
	w.Stop(0, 1, 2, 3, 4)
	if !doubts(w.connect(hasty)) {
		t.Error("an advice is believed, though no operator has answered")
	}
}
