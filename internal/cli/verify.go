package cli

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/evidence"
)

func verifyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verify FILE...",
		Short: "Verify saved receipts, certificates, roots, proofs and disclosures, offline",
		Long: `Verify what 'save', 'prove' and 'disclose' wrote, and print what each file shows.
It needs only the network file: no key, no token and no connection. It exits with 1
if a proof does not hold, is about an empty root, or discloses a desk a second time.

Anyone can found an account, and a balance can move between two roots. So disclosures
of different desks must be against one root. Without --account or --root, a disclosure
must be of an account that the network file trusts, if it names any.

--total adds up what the desks hold and what they owe to wallets. It needs --account,
--root, and a disclosure of every desk.`,
		Example: "  noterelay verify --network net/network.toml --account net/treasury.toml --root monday.root desk.balance",
		Args:    cobra.MinimumNArgs(1),
	}
	accountFile := cmd.Flags().String("account", "", "accept only proofs of the account in this `file`")
	cmd.Flags().String("root", "", "accept only proofs against the root in this `file`")
	total := cmd.Flags().Bool("total", false, "total the treasury, and fail unless every desk is disclosed")
	loadNetwork := addNetworkFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, paths []string) (err error) {
		var v evidence.Verifier
		v.Network, err = loadNetwork()
		if err != nil {
			return err
		}
		if cmd.Flags().Changed("account") {
			v.Account, err = accountInput.read(*accountFile)
			if err != nil {
				return flagError("account", err)
			}
		}
		v.Root, err = loadRoot(cmd, "root", v.Network, v.Account)
		if err != nil {
			return err
		}
		if *total && (v.Account == nil || v.Root == nil) {
			return flagError("total", errors.New("give --account and --root too, which say what desks there are"))
		}
		set := evidence.Set{Verifier: v}
		for _, path := range paths {
			err = errors.Join(err, verifyFile(cmd, &set, path))
		}
		if *total && err == nil {
			return emitTotal(cmd, &set)
		}
		if !*total && set.Disclosures() > 0 {
			progress(cmd, "These balances are not the treasury's total: desks may be missing, and wallets are owed more. --total checks and counts both.")
		}
		return err
	}
	return cmd
}

const leftOutOfTotal = "payments that a desk has made to another and that one has not consumed, returns on their way to a desk or held by one, " +
	"deposits that are not credited yet, and wallets' money that no desk has recorded as owed"

func emitTotal(cmd *cobra.Command, set *evidence.Set) error {
	total, err := set.Total()
	if err != nil {
		return err
	}
	text := fmt.Sprintf("\nThe total of all %d desks, at height %d:\n  ASSET\tHELD BY DESKS\tOWED TO WALLETS\tTOTAL\n", total.Desks, total.Height)
	for _, asset := range slices.Sorted(maps.Keys(total.Assets)) {
		sum := total.Assets[asset]
		text += fmt.Sprintf("  %s\t%s\t%s\t%s\n", printable(asset), sum.Held, sum.Owed, sum.Total)
	}
	text += "It leaves out " + leftOutOfTotal + ".\n"
	for _, desk := range total.Left {
		text += fmt.Sprintf("It also leaves out whatever desk %v abandoned when it left.\n", desk)
	}
	return emit(cmd, struct {
		OK   bool   `json:"ok"`
		Kind string `json:"kind"`
		*evidence.Total
		LeavesOut string `json:"leaves_out"`
	}{true, "total", total, leftOutOfTotal}, text)
}

type findingReport struct {
	File  string `json:"file"`
	OK    bool   `json:"ok"`
	Error string `json:"error,omitempty"`
	*evidence.Finding
}

func verifyFile(cmd *cobra.Command, set *evidence.Set, path string) error {
	proof, err := evidence.Load(path)
	err = badInput(err)
	if err == nil {
		var finding *evidence.Finding
		finding, err = set.Add(proof)
		if err == nil {
			if finding.Account != (client.Hash{}) && !set.Vouches(finding.Account) {
				progress(cmd, "Anyone can found an account, and nothing says that the one in %q is yours: give --account.", path)
			}
			return emitFinding(cmd, path, "verified", finding)
		}
		err = fmt.Errorf("%s: %w\nDo not rely on it, unless it holds with the right --network, --account and --root. "+
			"If an operator has been replaced, run 'noterelay network update' first", path, err)
	}
	return errors.Join(err, emit(cmd, findingReport{File: path, Error: err.Error()}, printable(path)+": NOT verified"))
}

func emitFinding(cmd *cobra.Command, path, verb string, f *evidence.Finding) error {
	text := fmt.Sprintf("%s: %s %s\n", printable(path), verb, strings.ReplaceAll(f.Kind, "_", "-"))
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
			text += fmt.Sprintf("  balance\t%v %s\n", balance.Amount, printable(balance.Asset))
		}
		if len(*f.Balances) == 0 {
			text += "  balance\tnothing\n"
		}
	}
	if f.Owed != nil {
		for _, debt := range *f.Owed {
			text += fmt.Sprintf("  owes wallets\t%v %s\n", debt.Amount, printable(debt.Asset))
		}
	}
	return emit(cmd, findingReport{File: path, OK: true, Finding: f}, text)
}
