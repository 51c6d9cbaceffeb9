package client_test

import (
	"errors"
	"strings"
	"testing"

	"noterelay.example/noterelay/client"
)

func TestAPayoutToAWalletPaysNothingWhileTheTreasuryHasNoTellers(t *testing.T) {
	tr := newBareTreasury(newWorld(t), 2)
	rows := rowsFor(tr.desks[1], 2)
	rows[1].To = client.GenerateKey().Address()
	got, err := tr.device(tr.desks[0]).PayRows(t.Context(), rows, nil, unwatched)
	if !errors.Is(err, client.ErrInvalid) || !strings.Contains(err.Error(), "line 3: the treasury has no tellers") {
		t.Errorf("got %+v, %v", got, err)
	}
	tr.expectBalance(tr.desks[0], deposit)
}
