package account

import (
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/deskd"
	"noterelay.example/noterelay/internal/cli/session"
)

func deskSuspenseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "suspense --key FILE [--settle ID --to balance|wallet|dismissed]",
		Short: "List the money that waits for a person's decision, or settle an entry",
		Long: `List a desk's or a teller's suspense: money of earlier releases that no record proves, and
money that could be neither credited nor sent back. It is in no balance until you settle it.
Each entry has its cause and its evidence.

--to balance adds an entry's amount to the desk's balance. --to wallet pays it to a wallet,
or to a bank. --to dismissed says that it is no money, or was settled outside. Each entry is
settled once, so it is safe to repeat that. A running desk does this without stopping.`,
		Example: `  noterelay desk suspense --key fx.key
  noterelay desk suspense --key fx.key --settle 9f2c41d07be35a68 --to balance`,
	}
	id := cmd.Flags().String("settle", "", "settle the entry with this `id`")
	cmd.Flags().String("to", "", "where its money goes: `balance`, wallet or dismissed")
	cmd.Flags().String("wallet", "", "the wallet's `address` (default the one that the entry names)")
	cmd.Flags().String("amount", "", "settle only this `number` of the asset's smallest unit, and dismiss the rest unless it is unplaced; an entry with no amount needs it")
	cmd.Flags().String("asset", "", "the asset's `name`, for an entry with none")
	session.AddTakeOverFlag(cmd)
	return session.AsKeyHolder(cmd, "the desk", func(s *session.Session) error {
		decision, err := parseDecision(cmd)
		if err != nil {
			return err
		}
		desk, err := s.FindDesk()
		switch {
		case err != nil:
			return err
		case !cmd.Flags().Changed("settle") && decision == client.Decision{}:
			return listSuspense(s, desk)
		case *id == "" || decision.To == "":
			return command.BadInput(errors.New("to settle an entry, give both --settle with its id and --to"))
		}
		decision, err = settle(s, desk, *id, decision)
		if err != nil {
			return err
		}
		return command.Emit(cmd, deskd.Decided{ID: *id, Decision: decision}, fmt.Sprintf("Settled: %s.", command.Printable(decision.String())))
	})
}

func parseDecision(cmd *cobra.Command) (d client.Decision, err error) {
	flag := func(name string) string { return cmd.Flag(name).Value.String() }
	d.To, d.Asset = client.Destination(flag("to")), flag("asset")
	if cmd.Flags().Changed("to") && !slices.Contains([]client.Destination{client.ToBalance, client.ToWallet, client.Dismissed}, d.To) {
		return d, command.FlagError("to", errors.New("give balance, wallet or dismissed. A wallet's address goes after --wallet"))
	}
	if cmd.Flags().Changed("amount") {
		d.Amount, err = strconv.ParseUint(flag("amount"), 10, 64)
		if err != nil || d.Amount == 0 {
			return d, command.FlagError("amount", fmt.Errorf("%.40q is not a whole number above 0: count in the asset's smallest unit", flag("amount")))
		}
	}
	if cmd.Flags().Changed("wallet") {
		d.Wallet = new(client.Address)
		*d.Wallet, err = client.ParseAddress(flag("wallet"))
	}
	return d, command.FlagError("wallet", err)
}

func settle(s *session.Session, desk *deskd.Remote, id string, decision client.Decision) (client.Decision, error) {
	if desk != nil {
		return desk.Settle(s.Cmd.Context(), id, decision)
	}
	if err := s.SpareRunningDesk(); err != nil {
		return decision, command.BeforeRepeat(err)
	}
	writer, err := s.OpenPartition("")
	if err != nil {
		return decision, command.BeforeRepeat(err)
	}
	decision, err = writer.Settle(s.Cmd.Context(), id, decision)
	return decision, errors.Join(err, writer.Close())
}

// suspenseEntries fences nobody.
func suspenseEntries(s *session.Session, desk *deskd.Remote) (entries []client.SuspenseEntry, _ error) {
	if desk != nil {
		entries, mayBeOld, err := desk.SuspenseEntries(s.Cmd.Context())
		if mayBeOld {
			command.Progress(s.Cmd, "This list may be old, since the running desk cannot confirm that no standby has taken over.")
		}
		return entries, err
	}
	writer, err := s.OpenPartition("")
	if err != nil {
		return nil, err
	}
	_, err = writer.ReadPolicy(s.Cmd.Context())
	if err == nil { // which brings the whole register up to date
		entries, err = writer.SuspenseEntries()
	}
	return entries, errors.Join(err, writer.Close())
}

func listSuspense(s *session.Session, desk *deskd.Remote) error {
	entries, err := suspenseEntries(s, desk)
	if err == nil && len(entries) == 0 {
		command.Progress(s.Cmd, "Nothing is in suspense.")
	}
	for i := 0; i < len(entries) && err == nil; i++ {
		err = command.Emit(s.Cmd, entries[i], describeEntry(&entries[i]))
	}
	return err
}

func describeEntry(e *client.SuspenseEntry) string {
	amount := "an unknown amount"
	if e.Amount > 0 {
		amount = fmt.Sprintf("%d %s", e.Amount, command.Printable(e.Asset))
	}
	text := fmt.Sprintf("%s: %s, %s\n  %s\n", e.ID, amount, e.Cause, e.Why)
	if e.Unvouched {
		text += "  NO RECORD NAMES THIS PARTY, so anyone could have sent this. Settle it only on evidence of your own.\n"
	}
	if e.Party != (client.Address{}) {
		text += fmt.Sprintf("  party\t%v\n", e.Party)
	}
	if e.Wallet != nil {
		text += fmt.Sprintf("  for wallet\t%v\n", *e.Wallet)
	}
	if !e.IsSum() {
		text += fmt.Sprintf("  paid by\t%v, in transition %d\n", e.Desk, e.Number)
	} else if e.Party == (client.Address{}) {
		text += fmt.Sprintf("  owner\t%s...\n", e.Owner)
	}
	if e.Count > 1 {
		text += fmt.Sprintf("  notes\t%d, of which this tells of the last\n", e.Count)
	}
	if e.Note != (client.NoteID{}) {
		text += fmt.Sprintf("  note\t%v\n", e.Note)
	}
	return text
}
