package account

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/session"
	"noterelay.example/noterelay/internal/files"
)

// carryAtOnce is well within what a writer takes without answering that it is busy.
const carryAtOnce = 8192

func deskTallyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "tally --key FILE --account FILE --out FILE",
		Short: "Sum what the desk paid wallets under the first release, for 'desk carry-over'",
		Long: `Sum what the desk paid each wallet under the first release, and what it has credited on a
sender's word alone. It reads the desk's --state, and changes nothing. If the desk has
ever moved, give its earlier folders too: every transition must be in one of them.

Give the file to the account's other desks. It shows wallets' addresses and amounts.`,
		Example: "  noterelay desk tally --key fx.key --account treasury.toml --out fx.tally",
	}
	earlier := cmd.Flags().StringArray("earlier-state", nil, "another state `folder` that the desk has used; may be repeated")
	out := command.AddNewFileFlag(cmd, "tally")
	accountPath := cmd.Flags().String("account", "", "the account's `file` (required)")
	command.Require(cmd, "account")
	return session.AsKeyHolder(cmd, "one of the account's desks, or one that has left", func(s *session.Session) error {
		account, err := command.AccountInput.Read(*accountPath)
		if err != nil {
			return command.FlagError("account", err)
		}
		path, err := out()
		if err != nil {
			return err
		}
		status := s.Status(cmd.Context()) // first, or one that returns meanwhile would pass for having answered
		tally, err := tally(s, account, *earlier)
		if err != nil {
			return err
		}
		warnOfUnseenCollections(s, tally, status)
		text, err := json.Marshal(tally)
		if err != nil {
			return err
		}
		if err := files.Replace(path, text, 0o600); err != nil {
			return err
		}
		return command.Emit(cmd, map[string]any{"file": path, "paid": len(tally.Paid), "credited": len(tally.Credited)},
			fmt.Sprintf("Wrote %s, with %d sums paid and %d credited.", command.Printable(path), len(tally.Paid), len(tally.Credited)))
	})
}

// warnOfUnseenCollections names each operator that may alone hold a wallet's last transition, which it finishes when it
// is back. The carry-over would leave what that collects in the wallet's own balance, besides moving it to its account.
func warnOfUnseenCollections(s *session.Session, tally *client.Tally, status client.Status) {
	for _, o := range status.Operators {
		if !o.Voting && len(tally.Unspendable) > 0 {
			command.Progress(s.Cmd, "Operator %s does not vote, and may alone know that a wallet has collected "+
				"a payment. That wallet would then show it twice.\n"+
				"Tally again once it votes, unless its disks are gone for good.",
				command.Printable(s.Network().Seat(o.Operator).Name))
		}
	}
}

func tally(s *session.Session, account *client.Account, earlier []string) (*client.Tally, error) {
	ctx := s.Cmd.Context()
	head, err := s.Head(ctx, s.Key, s.Key.Address())
	if err != nil {
		return nil, err
	}
	account, err = s.Latest(ctx, s.Key, account)
	if err != nil {
		return nil, err
	}
	if account.Index(s.Key.Address()) < 0 && head.Account != account.ID(s.Network()) { // a desk that has left is told of no amendment
		return nil, command.BadInput(errors.New("--key is not that of one of this --account's desks"))
	}
	state, err := s.Flags.StateDir()
	if err != nil {
		return nil, err
	}
	var folders []*client.Records
	for _, folder := range append(earlier, state) {
		records, err := s.OpenRecords(ctx, s.Key, folder)
		if err != nil {
			return nil, err
		}
		defer func() { _ = records.Close() }() // they only read
		if err := records.Refresh(ctx); err != nil {
			return nil, err
		}
		folders = append(folders, records)
	}
	tally, err := client.TallyOf(account, head.Number, folders...)
	if errors.Is(err, client.ErrInvalid) {
		err = fmt.Errorf("%w.\nName each folder that the desk has used, with --state or --earlier-state", err)
	}
	return tally, err
}

func deskCarryOverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "carry-over --key FILE --account FILE TALLY...",
		Short: "Let wallets spend what the desk paid them under the first release",
		Long: `Record that the desk owes each wallet what it paid under the first release, less what that
wallet has spent at any desk. Each wallet gets a message, and can spend the money
once the desk has moved it to the wallet's teller. No desk's balance changes.

Give the file from 'desk tally' of every desk of the account, also of those that have left,
and give every desk the same files. Stop the desk first. Each wallet's sum is recorded once,
so it is safe to repeat this with those files.

It records nothing while a key that is no bank has put in more than the desks paid it,
since that may be another wallet's money. It names the key, and says how to correct the files.`,
		Example: "  noterelay desk carry-over --key fx.key --account treasury.toml *.tally",
		Args:    cobra.MinimumNArgs(1),
	}
	session.AddTakeOverFlag(cmd)
	leaver := cmd.Flags().String("for", "", "record instead the share of the desk with this `address`, whose last heir this one is, and which left without carrying over")
	return session.AsAccountReader(cmd, func(s *session.Session, account *client.Account) error {
		tallies, err := readTallies(cmd.Flags().Args())
		if err != nil {
			return err
		}
		debts, carry, err := shareOf(s, *leaver, account, tallies)
		if err != nil {
			return err
		}
		if err := carryOver(s, debts, carry); err != nil {
			return err
		}
		return command.Emit(cmd, map[string]int{"carried_over": len(debts)}, fmt.Sprintf("Balances carried over: %d.", len(debts)))
	})
}

func readTallies(paths []string) (tallies []*client.Tally, err error) {
	for _, path := range paths {
		tally := new(client.Tally)
		if err := files.ReadJSON(path, tally); err != nil {
			return nil, command.BadInput(fmt.Errorf("%w.\nAs it stands, it is not a file that 'noterelay desk tally' writes", err))
		}
		tallies = append(tallies, tally)
	}
	return tallies, nil
}

type carrier func(*client.Writer, client.Debt, func(client.Result))

// shareOf returns the debts of a desk that has left, or else this one's, and the way to record them.
func shareOf(s *session.Session, leaver string, account *client.Account, tallies []*client.Tally) ([]client.Debt, carrier, error) {
	if leaver == "" {
		debts, err := client.Unspent(account, s.Key.Address(), tallies...)
		return debts, (*client.Writer).CarryOver, err
	}
	desk, err := client.ParseAddress(leaver)
	if err != nil {
		return nil, nil, command.FlagError("for", err)
	}
	debts, err := s.Uncarried(s.Cmd.Context(), account, desk, s.Key.Address(), tallies...)
	return debts, func(w *client.Writer, debt client.Debt, done func(client.Result)) { w.CarryOverFor(desk, debt, done) }, err
}

func carryOver(s *session.Session, debts []client.Debt, carry carrier) error {
	if desk, err := s.FindDesk(); err != nil {
		return err
	} else if desk != nil {
		return command.BadInput(errors.New("the desk is running: stop it first, with 'noterelay desk stop'"))
	}
	if err := s.SpareRunningDesk(); err != nil {
		return err
	}
	writer, err := s.OpenPartition("", func(options *client.WriterOptions) error {
		options.PrivateIDs = false // so that an outage closes no wallet's id
		return nil
	})
	if err != nil {
		return err
	}
	defer func() { _ = writer.Close() }() // what matters was synced before each result
	return carryAll(debts, func(debt client.Debt, done func(client.Result)) { carry(writer, debt, done) })
}

// carryAll repeats those that end in doubt, as many do at a token's rate, for as long as others are saved meanwhile.
func carryAll(debts []client.Debt, carry func(client.Debt, func(client.Result))) error {
	var failures []error
	for left := slices.Clone(debts); len(left) > 0; {
		batch := left[:min(len(left), carryAtOnce)]
		results := make([]error, len(batch))
		var open sync.WaitGroup
		open.Add(len(batch))
		for i, debt := range batch {
			carry(debt, func(r client.Result) {
				if r.Err != nil {
					results[i] = fmt.Errorf("%d %s for %v: %w", debt.Amount, debt.Asset, debt.Wallet, r.Err)
				}
				open.Done()
			})
		}
		open.Wait()
		var again []client.Debt
		for i, err := range results {
			if errors.Is(err, client.ErrInDoubt) {
				again = append(again, batch[i])
			} else if err != nil {
				failures = append(failures, err)
			}
		}
		if len(again) == len(batch) {
			return fmt.Errorf("%d of %d balances are not carried over yet, so repeat this. The first: %w", len(left), len(debts), results[0])
		}
		left = left[len(batch)-len(again):]
		copy(left, again)
	}
	if len(failures) > 0 { // not wrapped, since a refusal's status would say that nothing took effect
		return fmt.Errorf("%d of %d balances cannot be carried over, such as %s. The others are", len(failures), len(debts), failures[0].Error())
	}
	return nil
}
