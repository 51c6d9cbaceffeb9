package holder

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/session"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format/wire"
)

func ReconcileCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "reconcile --key FILE [--rows FILE]... | --key FILE --list-for ADDRESS",
		Short: "Let a key pay again after the network was recovered from old disks",
		Long: `A recovery can lose a payer's last transitions, and keep the notes that those paid. So after one,
each desk and teller waits until this has run with its key. So does a key with a balance of its own,
such as a bank. A wallet needs it only if its commands say that its state folder has a lost transition.

First it shuts thieves out again. If the chain has lost the 'desk recover' or 'teller recover' that
made this key, that is restated. So are the freezes and wallets' new keys in a teller's --state.

It needs the word of each party that may have such a note. For a desk's colleagues, the --state that
paid them will do. A bank must always answer, and a bank needs the answers of those that have paid it.
If some are missing, it names them, books nothing, and exits with 4. Each of those runs this with
--list-for, and sends back what that prints.

Each payment that has survived is then debited, and its id counts as paid. No new note is made.
If --state has lost transitions, its history is set aside. A running desk or teller goes on by itself.
It is safe to repeat this, also with rows that come late. See "Too many old disks" in docs/runbook.md.`,
		Example: "  noterelay reconcile --key net/desks/0.key",
	}
	rows := cmd.Flags().StringArray("rows", nil, "a `file` that a payee has printed with --list-for; may be repeated")
	var options client.ReconcileOptions
	cmd.Flags().BoolVar(&options.GiveUp, "give-up", false, "go on without the payees that have not answered; a repeat of their payments pays again")
	cmd.Flags().BoolVar(&options.DryRun, "dry-run", false, "print what would be booked, and write nothing")
	account := cmd.Flags().String("account", "", "the account `file`, for a member whose whole chain is lost")
	payer := cmd.Flags().String("list-for", "", "as a payee, print what this key has from the payer with this `address`")
	after := cmd.Flags().Uint64("after", 0, "with --list-for, leave out the payer's transitions up to this `number`")
	session.AddTakeOverFlag(cmd)
	for _, own := range []string{"rows", "give-up", "dry-run", "account"} {
		cmd.MarkFlagsMutuallyExclusive("list-for", own)
	}
	return session.AsKeyHolder(cmd, "the payer, or with --list-for a payee", func(s *session.Session) (err error) {
		switch {
		case cmd.Flag("list-for").Changed:
			return listSurvivors(s, *payer, *after)
		case cmd.Flag("after").Changed:
			return command.FlagError("after", errors.New("it needs --list-for"))
		case *account != "":
			var joining client.WriterOptions
			joining.Account, err = command.AccountInput.Read(*account)
			if err != nil {
				return command.FlagError("account", err)
			} else if err := s.ProtectNewDesk(&joining); err != nil {
				return err
			}
			options.Account, options.Recovery = joining.Account, joining.Recovery
		}
		options.Listings, err = readListings(*rows)
		if err != nil {
			return command.FlagError("rows", err)
		}
		return reconcile(s, options)
	})
}

func listSurvivors(s *session.Session, of string, after uint64) error {
	payer, err := client.ParseAddress(of)
	if err != nil {
		return command.FlagError("list-for", err)
	}
	listing, err := s.ListSurvivors(s.Cmd.Context(), s.Key, payer, after)
	if err != nil {
		return err
	}
	if listing.Partial {
		command.Progress(s.Cmd,
			"Other money may have come too, which cannot be rebooked, since an earlier release consumed it.")
	}
	return command.WriteJSON(s.Cmd.OutOrStdout(), listing)
}

func readListings(paths []string) (all []client.Listing, _ error) {
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		listings, err := parseListings(text)
		if err != nil {
			return nil, fmt.Errorf("%s is not what 'reconcile --list-for' prints: %w", path, err)
		}
		all = append(all, listings...)
	}
	return all, nil
}

// parseListings reads one or more. A field that is missing must not pass for a payee that has nothing.
func parseListings(text []byte) (all []client.Listing, _ error) {
	for values := json.NewDecoder(bytes.NewReader(text)); ; {
		var value json.RawMessage
		if err := values.Decode(&value); errors.Is(err, io.EOF) && len(all) > 0 {
			return all, nil
		} else if err != nil {
			return nil, err
		}
		var listing client.Listing
		if err := files.ParseJSON(value, &listing); err != nil {
			return nil, err
		}
		all = append(all, listing)
	}
}

func reconcile(s *session.Session, options client.ReconcileOptions) (err error) {
	options.State, err = s.LatestStateDir()
	if err != nil {
		return err
	}
	options.BeforeFencing = s.SpareRunningDesk
	done, err := s.Reconcile(s.Cmd.Context(), s.Key, options)
	for _, line := range describeRestated(done.Restated) {
		command.Progress(s.Cmd, "%s", line)
	}
	switch {
	case errors.Is(err, client.ErrUnheard):
		if command.WantsJSON(s.Cmd) {
			_ = command.Emit(s.Cmd, done, "") // the error says it too
		}
		return command.ExitWith(command.StatusInDoubt, fmt.Errorf("%w:%s", err, whomToAsk(s.Key.Address(), &done)))
	case isDenied(err):
		return fmt.Errorf("%w\nIf this key has joined lately, the recovery may have lost that: "+
			"have a member repeat its 'account apply'", err)
	case err != nil:
		return err
	}
	if done.Needed && !options.DryRun {
		command.Progress(s.Cmd, "%s", whatToRepeat(done.Teller))
	}
	return command.Emit(s.Cmd, done, describeReconciled(&done, options.DryRun))
}

func isDenied(err error) bool {
	problem, is := errors.AsType[*client.Problem](err)
	return is && problem.Reason == wire.Denied
}

func describeRestated(r client.Restated) (lines []string) {
	if r.Key {
		lines = append(lines, "The recovery had lost this key's replacement. The earlier keys are stopped again, "+
			"and what they have paid meanwhile stands. Give --credit-from at a desk's next start.")
	}
	if r.Controls > 0 {
		lines = append(lines, fmt.Sprintf("Lost freezes, limits and allowances that were set again: %d.", r.Controls))
	}
	if r.Words > 0 {
		lines = append(lines, fmt.Sprintf("Wallets whose lost recovery words or new keys count again: %d.", r.Words))
	}
	return lines
}

// whatToRepeat names what a recovery may have lost with no trace in this key or its folder.
func whatToRepeat(isTeller bool) string {
	if isTeller {
		return "A lost freeze comes back only from a state folder that had it. If the last active host's is gone, " +
			"repeat the latest 'teller control' and 'teller allow', and tell wallets to repeat 'wallet protect' " +
			"and 'wallet recover'. " +
			"A lost thaw, or a limit that was raised, must always be repeated."
	}
	return "If this key was replaced lately, run this with the new key too. Repeat any late change of its limits, " +
		"or of whom it credits. The recovery may have lost the last change of members too, such as a bank's removal: " +
		"repeat its 'account apply' before any other."
}

const heldOffers = "A teller that lacks a desk's rows keeps the money of all desks' offers from before the recovery, " +
	"and leaves that one's trades in doubt, until the rows are given or it has left."

const heldBack = "Until an unheard party's rows are given or it has left, a desk sweeps no debts and hands nothing " +
	"over, a teller may leave orders to it in doubt, and a bank leaves its earlier payouts waiting."

func whomToAsk(payer client.Address, done *client.Reconciled) string {
	var text strings.Builder
	for _, h := range done.Unheard {
		switch {
		case h.Partial:
			fmt.Fprintf(&text, "\n  %v has answered, and may have more than its rows, which an earlier release consumed."+
				"\n    Only --give-up goes on. This key may then send those again, so agree with that payee on what it has", h.Address)
		case h.Number > 0:
			fmt.Fprintf(&text, "\n  %v has a note of transition %d", h.Address, h.Number)
		case h.Payer:
			fmt.Fprintf(&text, "\n  %v has made payouts to this key, and may have got one back", h.Address)
		default:
			fmt.Fprintf(&text, "\n  %v may have consumed one", h.Address)
		}
	}
	fmt.Fprintf(&text, "\nNothing was booked. Have each of these run"+
		"\n  noterelay reconcile --key ITS-KEY --list-for %v --after %d > rows.json"+
		"\nand give each file as --rows. ", payer, done.After)
	if slices.ContainsFunc(done.Unheard, func(h client.Holder) bool { return h.Number > 0 }) {
		text.WriteString("For a desk's colleagues, the --state that wrote those transitions will do. ")
	}
	text.WriteString("To go on without some of them, add --give-up")
	if done.HoldsOffers {
		text.WriteString(".\n" + heldOffers)
	}
	return text.String()
}

func describeReconciled(done *client.Reconciled, dryRun bool) string {
	var lines []string
	rebooked := "rebooked"
	if dryRun {
		rebooked = "survived"
	}
	list := func(what string, rows []client.Survivor) {
		for _, row := range rows {
			add := func(amount any, asset string) {
				lines = append(lines, fmt.Sprintf("%s\t%v %s\t%v\t%v", what, amount, command.Printable(asset), row.To, row.Ref))
			}
			if row.Parcel == nil {
				add(row.Amount, row.Asset)
				continue
			}
			for _, held := range row.Parcel.Holdings() {
				add(client.Amount(held.Amount), held.Asset)
			}
		}
	}
	list(rebooked, done.Rebooked)
	list("awaited", done.Awaited)
	for _, h := range done.Unheard {
		lines = append(lines, fmt.Sprintf("unheard\t%v", h.Address))
	}
	if done.HoldsOffers {
		lines = append(lines, heldOffers)
	}
	if len(done.Unheard) > 0 {
		lines = append(lines, heldBack)
	}
	if done.SetAside != "" {
		lines = append(lines, fmt.Sprintf("The state folder had lost transitions. Its history is now in %s.", command.Printable(done.SetAside)))
	}
	switch {
	case !done.Needed && done.Restated != client.Restated{}:
		lines = append(lines, "Nothing else was lost.")
	case !done.Needed && len(done.Unheard) == 0:
		lines = append(lines, "This key has nothing to reconcile.")
	case dryRun || !done.Needed:
		lines = append(lines, "Nothing was written.")
	default:
		lines = append(lines, "Reconciled.")
	}
	return strings.Join(lines, "\n")
}
