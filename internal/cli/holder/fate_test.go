package holder

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestFateKeepsTheOutcomeOfADepositThatAClosedDeskHolds(t *testing.T) {
	for _, outcome := range []client.Outcome{client.Refused, client.InDoubt, client.Saved} {
		found := foundOf(client.Sent{ID: "deposit", Result: client.Result{Outcome: outcome, NoteID: client.NoteID{1}}})
		found.legs[0].Fate, found.legs[0].Reason = client.Returned, "the desk has left"
		var out strings.Builder
		cmd := new(cobra.Command)
		cmd.Flags().Bool("json", true, "")
		cmd.SetOut(&out)
		try.OK(t, emitFate(cmd, found))
		if !strings.Contains(out.String(), `"outcome":"`+outcome.String()+`"`) {
			t.Errorf("of one that is %v, it prints %s", outcome, &out)
		}
	}
}
