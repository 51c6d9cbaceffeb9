package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/deskd"
)

func balanceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "balance --key FILE",
		Short:   "Print the key's committed balances",
		Long:    "Print the key's committed balances. It needs only the key, and does not disturb a running writer.",
		Example: "  noterelay balance --key net/desks/0.key",
	}
	return asKeyHolder(cmd, "a wallet or a desk", func(s *session) error {
		state, err := s.balance()
		if err != nil {
			return err
		}
		lines := []string{fmt.Sprintf("After transition %d:", state.Number)}
		for _, balance := range state.Balances {
			lines = append(lines, fmt.Sprintf("  %s\t%v", printable(balance.Asset), balance.Amount))
		}
		if len(state.Balances) == 0 {
			lines = append(lines, "  nothing")
		}
		suspense, err := s.suspense(state.Number)
		if err != nil {
			return err
		}
		warnOfLookalikes(cmd, state.Balances)
		return emit(cmd, struct {
			client.State
			Suspense *deskd.Suspense `json:"suspense,omitempty"`
		}{state, suspense}, strings.Join(append(lines, describeSuspense(suspense)...), "\n"))
	})
}

// balance asks the running desk, or else the operators.
func (s *session) balance() (client.State, error) {
	if desk, _ := s.findDesk(); desk != nil { // the operators can answer for one that is slow to start
		return desk.Balance(s.cmd.Context())
	}
	return s.Balance(s.cmd.Context(), s.key)
}

func warnOfLookalikes(cmd *cobra.Command, balances client.Balances) {
	if names := balances.Lookalikes(); names != nil {
		progress(cmd, "Warning: %q and %q differ only in case, and are two assets with two balances. Ask the senders to use one spelling.", names[0], names[1])
	}
}
