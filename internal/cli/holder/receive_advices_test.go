package holder

import (
	"io"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/deskd"
	"noterelay.example/noterelay/internal/format/slip"
)

func TestNeitherRecalledNorSweptMoneyIsPrintedAsAPayment(t *testing.T) {
	advice := func(kind client.MovementKind, amount uint64) deskd.Received {
		m := &client.Movement{Kind: kind, Amount: amount, Asset: "USD", Ref: client.Ref{byte(amount)}}
		return deskd.Received{Note: deskd.Note{Amount: amount, Asset: "USD"}, Credited: kind != client.MovementTakenBack, Advised: m}
	}
	var printed strings.Builder
	cmd := new(cobra.Command)
	cmd.SetOut(&printed)
	cmd.SetErr(io.Discard)
	notes := []deskd.Received{advice(client.MovementReceived, 30), advice(client.MovementReceived, 7), advice(client.MovementTakenBack, 30), advice(client.MovementSwept, 100)}
	if err := emitNotes(cmd, notes, true); err != nil || strings.Count(printed.String(), "USD") != 1 || !strings.HasPrefix(printed.String(), "7 USD") {
		t.Errorf("got %q, %v", printed.String(), err)
	}
}

func TestACancelThatCameFirstIsNotCalledAnOfferOfNothing(t *testing.T) {
	closed := &client.Movement{Kind: client.MovementRefused, Trade: new(slip.Trade)}
	if words := mentionOf(deskd.Received{Advised: closed}); !strings.HasPrefix(words, "A cancel found no offer") {
		t.Errorf("got %q", words)
	}
}
