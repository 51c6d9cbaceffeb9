package auditor

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/auditor/evidence"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/session"
)

func VerifyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verify FILE...",
		Short: "Verify reports, receipts, certificates, roots, proofs and disclosures, offline",
		Long: `Verify what 'close', 'save', 'prove' and 'disclose' wrote, and print what each file shows.
It needs only the network file: no key, no token and no connection. It exits with 1
if a proof does not hold, is about an empty root, or discloses a desk a second time.
So it does if a report shows wrong books, or another total than --expect gives.

Anyone can found an account, and a balance can move between two roots. So disclosures
of different desks must be against one root. Without --account or --root, a disclosure
must be of an account that the network file trusts, if it names any.

--total adds up disclosed balances, where 'close' would show none. It needs --account,
--root, and a disclosure of each. While payments between them are on their way,
the total is not final. With --expect, it exits with 1 unless the total is final and is
that figure, and 0 for every other asset.`,
		Example: "  noterelay verify --network net/network.toml --account net/treasury.toml --root monday.root desk.balance",
		Args:    cobra.MinimumNArgs(1),
	}
	accountFile := cmd.Flags().String("account", "", "accept only proofs of the account in this `file`")
	cmd.Flags().String("root", "", "accept only proofs against the root in this `file`")
	total := cmd.Flags().Bool("total", false, "total the treasury, and fail unless every desk is disclosed")
	figures := addTotalsFlag(cmd)
	loadNetwork := session.AddNetworkFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, paths []string) (err error) {
		var v evidence.Verifier
		v.Network, err = loadNetwork()
		if err != nil {
			return err
		}
		if cmd.Flags().Changed("account") {
			v.Account, err = command.AccountInput.Read(*accountFile)
			if err != nil {
				return command.FlagError("account", err)
			}
		}
		v.Root, err = loadRoot(cmd, "root", v.Network, v.Account)
		if err != nil {
			return err
		}
		if *total && (v.Account == nil || v.Root == nil) {
			return command.FlagError("total", errors.New("give --account and --root too, which say what desks there are"))
		}
		expected, err := command.ParseExpected(*figures)
		if len(*figures) > 0 && !*total && !slices.ContainsFunc(paths, mayBeReport) {
			err = errors.New("give --total too, or the report of a close")
		}
		if err != nil {
			return command.FlagError("expect", err)
		}
		set := evidence.Set{Verifier: v}
		for _, path := range paths {
			err = errors.Join(err, verifyFile(cmd, &set, path, expected))
		}
		if *total && err == nil {
			return emitTotal(cmd, &set, expected)
		}
		if !*total && set.Disclosures() > 0 {
			command.Progress(cmd, "These balances are not the treasury's total: desks or tellers may be missing. --total checks that, and adds them up.")
		}
		return err
	}
	return cmd
}

type findingReport struct {
	File  string `json:"file"`
	OK    bool   `json:"ok"`
	Error string `json:"error,omitempty"`
	*evidence.Finding
}

// mayBeReport holds for a file that cannot be read too, whose own error says more.
func mayBeReport(path string) bool {
	proof, err := evidence.Load(path)
	_, is := proof.(*client.Report)
	return is || err != nil
}

func verifyFile(cmd *cobra.Command, set *evidence.Set, path string, expected map[string]string) error {
	proof, err := evidence.Load(path)
	err = command.BadInput(err)
	if err == nil {
		var finding *evidence.Finding
		finding, err = set.Add(proof)
		if err == nil {
			if finding.Account != (client.Hash{}) && !set.Vouches(finding.Account) {
				command.Progress(cmd, "Anyone can found an account, and nothing says that the one in %q is yours: give --account.", path)
			}
			if finding.Close != nil {
				finding.Close.Expect(expected)
				return emitVerdict(cmd, path, command.Printable(path)+": a close, signed by the auditor "+finding.Close.Auditor.String(), finding.Close)
			}
			return emitFinding(cmd, path, "verified", finding)
		}
		err = fmt.Errorf("%s: %w\nDo not rely on it, unless it holds with the right --network, --account and --root. "+
			"If an operator has been replaced, run 'noterelay network update' first", path, err)
	}
	return errors.Join(err, command.Emit(cmd, findingReport{File: path, Error: err.Error()}, command.Printable(path)+": NOT verified"))
}

func emitFinding(cmd *cobra.Command, path, verb string, f *evidence.Finding) error {
	text := fmt.Sprintf("%s: %s %s\n", command.Printable(path), verb, strings.ReplaceAll(f.Kind, "_", "-"))
	if f.NoteID != (client.NoteID{}) {
		text += fmt.Sprintf("  note\t%v\n", f.NoteID)
	}
	if f.Account != (client.Hash{}) {
		text += fmt.Sprintf("  account\t%v\n", f.Account)
	}
	if f.Height != nil {
		text += fmt.Sprintf("  root\t%v at height %d\n", f.Root, *f.Height)
	}
	if f.Number != nil {
		text += fmt.Sprintf("  partition\t%v\n  transition\t%d\n  sub-root\t%v\n", f.Partition, *f.Number, f.SubRoot)
	}
	if f.Balances != nil {
		for _, balance := range *f.Balances {
			text += fmt.Sprintf("  balance\t%v %s\n", balance.Amount, command.Printable(balance.Asset))
		}
		if len(*f.Balances) == 0 {
			text += "  balance\tnothing\n"
		}
	}
	if f.Unsettled != nil && f.Teller {
		text += "  held for\twallets, since this is a teller\n"
	}
	if f.Owed != nil {
		for _, debt := range *f.Owed {
			text += fmt.Sprintf("  owes wallets\t%v %s\n", debt.Amount, command.Printable(debt.Asset))
		}
	}
	if f.Unsettled != nil && f.Payments > 0 {
		text += fmt.Sprintf("  payments on their way\t%d\n", f.Payments)
		for _, sum := range f.Amounts {
			text += fmt.Sprintf("  on its way\t%v %s\n", sum.Amount, command.Printable(sum.Asset))
		}
	}
	return command.Emit(cmd, findingReport{File: path, OK: true, Finding: f}, text)
}
