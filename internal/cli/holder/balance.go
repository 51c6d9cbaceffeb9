package holder

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/deskd"
	"noterelay.example/noterelay/internal/cli/session"
)

func BalanceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "balance --key FILE",
		Short: "Print the key's committed balances",
		Long: `Print the key's committed balances. It needs only the key, and does not disturb a running writer.

A wallet's include its accounts at tellers, so they need no 'receive' first. It lists
each treasury of the network file by itself, and knows of no other. If an account
is new, this opens it, and from then on no payer can recall what it paid.`,
		Example: "  noterelay balance --key net/desks/0.key",
	}
	return session.AsWalletOrDesk(cmd, "a wallet or a desk", func(s *session.Session) error {
		state, suspense, err := balance(s)
		if err != nil {
			return err
		}
		lines := []string{fmt.Sprintf("After transition %d:", state.Number)}
		for _, source := range sourcesOf(state) {
			lines = append(lines, source.lines()...)
		}
		if len(state.Accounts) > 0 {
			lines[0] = fmt.Sprintf("After transition %d, and the advices since:", state.Number)
		}
		if state.Unlisted {
			command.Progress(cmd, "This leaves out any money in a treasury whose tellers the network file does not list. If you trust that one, get the new network file from your operator.")
		}
		if seesNoAccounts(s) {
			command.Progress(cmd, noAccountsSeen)
		}
		if state.MayBeOld {
			lines[0] = "The last known balance, which may be old:"
			command.Progress(cmd, "The wallet's teller has not confirmed this. It may be down, or the mailbox full, in which 'noterelay receive' makes room.")
		}
		if slices.ContainsFunc(state.Accounts, func(h client.Holding) bool { return !h.Open }) {
			command.Progress(cmd, "The wallet's teller has not answered, so its account is not open yet, and a payer may still recall this money. Run this again later.")
		}
		var dues, abandoned []printedDue
		for _, due := range state.Dues {
			list, words := &dues, "On its way, once desk %v has upgraded: %v %s"
			if due.Abandoned {
				list, words = &abandoned, "Not in the balance, and owed by desk %v, which was removed with no heir: %v %s. Ask its treasury for that."
			}
			*list = append(*list, printedDue{due.Desk, due.Asset, client.Amount(due.Amount).String()})
			lines = append(lines, fmt.Sprintf(words, due.Desk, client.Amount(due.Amount), command.Printable(due.Asset)))
		}
		warnOfLookalikes(cmd, state.Balances)
		return command.Emit(cmd, struct {
			client.State
			Suspense  *deskd.Suspense `json:"suspense,omitempty"`
			Dues      []printedDue    `json:"on_its_way,omitempty"`
			Abandoned []printedDue    `json:"abandoned,omitempty"`
		}{state, suspense, dues, abandoned}, strings.Join(append(lines, describeSuspense(suspense)...), "\n"))
	})
}

const noAccountsSeen = "The network file trusts no treasury, so this leaves out any money that tellers keep for the key."

// seesNoAccounts reports a key that may be a wallet's, with a network file that can show none of its accounts.
func seesNoAccounts(s *session.Session) bool {
	return len(s.Network().Trusted) == 0 && !s.Key.ForDesk()
}

// A source is what one payment can come from.
type source struct {
	name     string // empty if the key can have no other
	balances client.Balances
}

// sourcesOf lists a wallet's account in each treasury, and then its own balance if that has anything.
func sourcesOf(state client.State) (sources []source) {
	for _, treasury := range state.Treasuries {
		account := source{name: client.AccountIn(treasury).String()}
		if i := slices.IndexFunc(state.Accounts, func(h client.Holding) bool { return h.Treasury == treasury }); i >= 0 {
			account.balances = state.Accounts[i].Balances
		}
		sources = append(sources, account)
	}
	switch {
	case sources == nil:
		return []source{{balances: state.Balances}}
	case slices.ContainsFunc(state.Own, func(b client.Balance) bool { return !b.Amount.IsZero() }):
		return append(sources, source{client.OwnBalance.String(), state.Own})
	case len(sources) == 1:
		sources[0].balances = state.Balances // which also list what was just spent
	}
	return sources
}

func (s source) lines() (lines []string) {
	if s.name != "" {
		lines = append(lines, "In "+s.name+":")
	}
	for _, balance := range s.balances {
		lines = append(lines, fmt.Sprintf("  %s\t%v", command.Printable(balance.Asset), balance.Amount))
	}
	if len(s.balances) == 0 {
		lines = append(lines, "  nothing")
	}
	return lines
}

// A printedDue is a wallet's money that a desk has yet to sweep to its teller.
type printedDue struct {
	Desk   client.Address `json:"desk"`
	Asset  string         `json:"asset"`
	Amount string         `json:"amount"`
}

// balance asks the running desk. The operators answer for one that is slow to start, or cannot confirm its state.
func balance(s *session.Session) (client.State, *deskd.Suspense, error) {
	ctx := s.Cmd.Context()
	if desk, _ := s.FindDesk(); desk != nil {
		if state, suspense, err := desk.Balance(ctx); !state.MayBeOld {
			return state, suspense, err
		}
	}
	state, err := s.Balance(ctx, s.Key)
	if err != nil {
		return state, nil, err
	}
	summary, err := s.Suspended(ctx, s.Key, state.Number)
	return state, deskd.SuspenseOf(summary), err
}

func warnOfLookalikes(cmd *cobra.Command, balances client.Balances) {
	if names := balances.Lookalikes(); names != nil {
		command.Progress(cmd, "Warning: %q and %q differ only in case, and are two assets with two balances. Ask the senders to use one spelling.", names[0], names[1])
	}
}

func describeSuspense(s *deskd.Suspense) (lines []string) {
	if s == nil {
		return nil
	}
	lines = append(lines, fmt.Sprintf("Apart from that, 'noterelay desk suspense' lists entries to settle: %d.", s.Entries))
	for _, asset := range slices.Sorted(maps.Keys(s.Amounts)) {
		lines = append(lines, fmt.Sprintf("  %s\t%s in suspense", command.Printable(asset), s.Amounts[asset]))
	}
	return lines
}
